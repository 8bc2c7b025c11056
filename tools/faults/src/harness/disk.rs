//! What can go wrong with a node's files, and with the file system under them.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use rustix::{
    fs::{FallocateFlags, fallocate},
    ioctl::{self, Setter, opcode},
};

const VOLUME_BYTES: u64 = 768 << 20;
const MIB: u64 = 1 << 20;

pub fn run(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("{command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?}: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

/// Makes `to` a copy of `from`, as a restore from a backup would.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    _ = fs::remove_dir_all(to);
    run(Command::new("cp").arg("-a").args([from, to]))
}

/// Flips this many bits, evenly spaced, in what is written of each file with this extension.
pub fn corrupt(dir: &Path, extension: &str, flips: usize) -> Result<()> {
    let mut damaged = 0;
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.extension().is_some_and(|it| it == extension) {
            let mut bytes = fs::read(&path)?;
            let Some(end) = bytes.iter().rposition(|&byte| byte != 0) else { continue };
            (1..=flips).for_each(|flip| bytes[end * flip / (flips + 1)] ^= 4);
            fs::write(&path, bytes)?;
            damaged += 1;
        }
    }
    ensure!(damaged > 0, "{} has no .{extension} file to damage", dir.display());
    Ok(())
}

/// A small ext4 file system of one node's own. Mounting it takes root.
pub struct Volume {
    path: PathBuf,
}

impl Volume {
    pub fn mount(path: &Path) -> Result<Volume> {
        let image = path.with_extension("image");
        fs::create_dir_all(path)?;
        File::create(&image)?.set_len(VOLUME_BYTES)?;
        run(Command::new("mkfs.ext4").args(["-q", "-m0"]).arg(&image))?;
        let volume = Volume { path: path.into() };
        volume.attach()?;
        Ok(volume)
    }

    fn attach(&self) -> Result<()> {
        let image = self.path.with_extension("image");
        run(Command::new("mount").args(["-o", "loop"]).args([&image, &self.path]))
    }

    /// Stops the file system without flushing its journal or its cache, so unsynced writes are lost.
    #[expect(unsafe_code, reason = "no library wraps this request")]
    pub fn cut_power(&self) -> Result<()> {
        const EXT4_IOC_SHUTDOWN: ioctl::Opcode = opcode::read::<u32>(b'X', 125);
        const EXT4_GOING_FLAGS_NOLOGFLUSH: u32 = 2;
        let root = File::open(&self.path)?;
        // SAFETY: the kernel reads one `u32` for this request, and writes nothing.
        unsafe {
            ioctl::ioctl(root, Setter::<EXT4_IOC_SHUTDOWN, u32>::new(EXT4_GOING_FLAGS_NOLOGFLUSH))?;
        }
        Ok(())
    }

    /// Mounts what the device holds, as a machine does when it boots. No file may be open.
    pub fn restore_power(&self) -> Result<()> {
        run(Command::new("umount").arg(&self.path))?;
        self.attach()
    }

    /// Takes every free block, as another program might.
    pub fn fill(&self) -> Result<()> {
        // A node may give up its ballast meanwhile. While that is open here its blocks stay in use, so
        // only a later call takes them.
        let _ballast = File::open(self.path.join("data/BALLAST"));
        let junk = File::options().create(true).append(true).open(self.path.join("junk"))?;
        for step in [16 * MIB, MIB, 4096] {
            while fallocate(&junk, FallocateFlags::empty(), junk.metadata()?.len(), step).is_ok() {}
        }
        Ok(())
    }

    pub fn make_room(&self) -> Result<()> {
        Ok(fs::remove_file(self.path.join("junk"))?)
    }

    /// Every write hangs until [`Volume::thaw`].
    pub fn freeze(&self) -> Result<()> {
        run(Command::new("fsfreeze").arg("--freeze").arg(&self.path))
    }

    /// Freezes the volume, or with `false` thaws it, from any thread.
    pub fn freezer(&self) -> impl Fn(bool) + Send + use<> {
        let path = self.path.clone();
        move |freeze| {
            let action = if freeze { "--freeze" } else { "--unfreeze" };
            _ = run(Command::new("fsfreeze").arg(action).arg(&path));
        }
    }

    pub fn thaw(&self) -> Result<()> {
        run(Command::new("fsfreeze").arg("--unfreeze").arg(&self.path))
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        _ = self.thaw();
        _ = run(Command::new("umount").arg("--lazy").arg(&self.path));
    }
}
