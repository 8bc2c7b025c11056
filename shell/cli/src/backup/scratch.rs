//! Files that one job needs for a while. Those that do not fit in memory share one file that has no name, so
//! nothing is left behind however the process ends.

use std::{collections::HashMap, fmt, fs::File, os::unix::fs::FileExt, path::PathBuf, sync::Mutex};

use anyhow::{Context, Result};
use tallyport_backup::files::Files;

pub struct Scratch {
    directory: PathBuf,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    files: HashMap<String, Kept>,
    free_memory: usize,
    /// The shared file, and its length.
    disk: Option<(File, u64)>,
}

enum Kept {
    InMemory(Vec<u8>),
    /// At this offset, and of this length.
    OnDisk(u64, usize),
}

impl Scratch {
    pub fn new(directory: PathBuf, memory: usize) -> Scratch {
        Scratch { directory, state: State { free_memory: memory, ..State::default() }.into() }
    }
}

impl Files for Scratch {
    fn write(&self, name: &str, contents: &[u8]) -> Result<()> {
        let state = &mut *self.state.lock().expect("no holder panics");
        let kept = if let Some(free) = state.free_memory.checked_sub(contents.len()) {
            state.free_memory = free;
            Kept::InMemory(contents.into())
        } else {
            let cannot = || format!("cannot write a temporary file in {self}");
            let create = || tempfile::tempfile_in(&self.directory).map(|file| (file, 0));
            let (file, end) = state.disk.take().map_or_else(create, Ok).with_context(cannot)?;
            let (file, _) = state.disk.insert((file, end + contents.len() as u64));
            file.write_all_at(contents, end).with_context(cannot)?;
            Kept::OnDisk(end, contents.len())
        };
        state.files.insert(name.into(), kept);
        Ok(())
    }

    fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let state = self.state.lock().expect("no holder panics");
        let read = |kept: &Kept| match *kept {
            Kept::InMemory(ref contents) => Ok(contents.clone()),
            Kept::OnDisk(offset, length) => {
                let ((file, _), mut contents) =
                    (state.disk.as_ref().expect("it was made"), vec![0; length]);
                file.read_exact_at(&mut contents, offset).map(|()| contents)
            }
        };
        let contents = state.files.get(name).map(read).transpose();
        contents.with_context(|| format!("cannot read a temporary file in {self}"))
    }
}

impl fmt::Display for Scratch {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.directory.display().fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_does_not_fit_in_memory_is_read_back_and_has_no_name() {
        let directory = tempfile::tempdir().unwrap();
        let scratch = Scratch::new(directory.path().into(), 5);
        let names = ["axe", "sword", "b", "shield"];
        names.iter().for_each(|name| scratch.write(name, name.as_bytes()).unwrap());
        assert!(names.iter().all(|name| scratch.read(name).unwrap().unwrap() == name.as_bytes()));
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);

        let nowhere = Scratch::new(directory.path().join("missing"), 5);
        assert!(nowhere.write("axe", b"axe").is_ok() && nowhere.write("bow", b"bow").is_err());
    }
}
