//! Where an export's lines go: standard output, or a file that gets its name only once it is whole.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::{
        fd::AsFd,
        unix::fs::{DirBuilderExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
};

use anyhow::{Context, Result, ensure};
use tallyport_model::history::Partition;

pub struct Output(Mutex<Destination>);

pub struct Destination {
    file: File,
    /// Its name while it is being written, and afterwards.
    paths: Option<(PathBuf, PathBuf)>,
}

/// Returns standard output. Whatever is printed from now on, such as progress, goes to standard error.
pub fn take_stdout() -> Result<File> {
    let stdout = io::stdout().as_fd().try_clone_to_owned()?;
    rustix::stdio::dup2_stdout(io::stderr())?;
    Ok(stdout.into())
}

impl Output {
    pub fn to(file: File) -> Output {
        Output(Mutex::new(Destination { file, paths: None }))
    }

    /// Begins a part's file. The other parts may share its directory.
    pub fn create(directory: &Path, Partition { index, count }: Partition) -> Result<Output> {
        let ending = format!("-of-{count}.jsonl");
        let path = directory.join(format!("keys-{index}{ending}"));
        let draft = directory.join(format!(".keys-{index}-of-{count}.draft"));
        let create = || {
            // An export holds players' data, so only its owner may read it.
            DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
            for entry in directory.read_dir()? {
                let name = entry?.file_name().to_string_lossy().into_owned();
                let is_export = name.starts_with("keys-") && name.ends_with(".jsonl");
                ensure!(
                    !is_export || name.ends_with(&ending),
                    "it has {name}, which would count keys twice; give --to another directory"
                );
            }
            let file = File::options()
                .write(true)
                .create(true)
                .truncate(false)
                .mode(0o600)
                .open(&draft)?;
            ensure!(file.try_lock().is_ok(), "the same part is being exported there already");
            file.set_len(0)?;
            Ok(file)
        };
        let file = create().with_context(|| format!("cannot write to {}", directory.display()))?;
        Ok(Output(Mutex::new(Destination { file, paths: Some((draft, path)) })))
    }

    pub fn lock(&self) -> MutexGuard<'_, Destination> {
        self.0.lock().expect("no holder panics")
    }

    /// Returns the file's name, if there is a file.
    pub fn finish(self) -> Result<Option<PathBuf>> {
        let mut destination = self.lock();
        let Some((draft, path)) = &destination.paths else { return Ok(None) };
        let renamed = destination.file.sync_all().and_then(|()| fs::rename(draft, path));
        let renamed = renamed.and_then(|()| File::open(path.with_file_name("."))?.sync_all());
        renamed.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(destination.paths.take().map(|(_, path)| path))
    }
}

impl Destination {
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.file.write_all(bytes).with_context(|| match &self.paths {
            Some((_, path)) => format!("cannot write {}", path.display()),
            None => "cannot write to standard output".into(),
        })
    }
}

/// An export that fails leaves no file.
impl Drop for Destination {
    fn drop(&mut self) {
        self.paths.iter().for_each(|(draft, _)| _ = fs::remove_file(draft));
    }
}
