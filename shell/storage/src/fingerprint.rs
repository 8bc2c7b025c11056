//! Telling a move from a reboot, when the node keeps its address.
//!
//! A copy of the files is made later than they were, and a snapshot of their volume is mounted on a
//! machine with another ID or other hardware. This only ever adds doubt: an unchanged fingerprint
//! is no evidence.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path, time::UNIX_EPOCH};

use tallyport_model::disk::Fingerprint;
use xxhash_rust::xxh3::xxh3_64;

use crate::layout::ENGINE;

pub(crate) fn take(dir: &Path) -> io::Result<Fingerprint> {
    // Nothing replaces this folder while the node keeps its name, not even a salvage.
    let folder = fs::metadata(dir.join(ENGINE))?;
    // Some file systems number their inodes anew at each mount, so the time of birth is preferred.
    let birth = folder.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let files = birth.filter(|it| !it.is_zero()).map_or(folder.ino().into(), |it| it.as_nanos());
    Ok(Fingerprint {
        machine: machine(Path::new("/")),
        files: xxh3_64(&files.to_le_bytes()) as u32,
    })
}

/// A clone keeps the machine's ID, which is a file, but its host gives it other hardware. Only root
/// can read the firmware's UUID, and a container has no network card, so both are used.
fn machine(root: &Path) -> u32 {
    let names = [
        text(&root.join("etc/machine-id")),
        text(&root.join("sys/class/dmi/id/product_uuid")),
        first_card(&root.join("sys/class/net")).unwrap_or_default(),
    ];
    xxh3_64(names.concat().as_bytes()) as u32
}

/// The address of the first real network card. Others may be plugged in while the machine runs, and
/// bridges, tunnels and addresses that were drawn or set need not outlive a reboot.
fn first_card(interfaces: &Path) -> Option<String> {
    const PERMANENT: &str = "0";
    let card = fs::read_dir(interfaces)
        .ok()?
        .filter_map(|it| Some(it.ok()?.path()))
        .filter(|it| it.join("device").exists() && text(&it.join("addr_assign_type")) == PERMANENT)
        .min()?;
    Some(text(&card.join("address")))
}

fn text(file: &Path) -> String {
    fs::read_to_string(file).unwrap_or_default().trim_ascii().to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn machine_with(files: &[(&str, &str)]) -> u32 {
        let root = tempfile::tempdir().unwrap();
        let usual = [
            ("etc/machine-id", "cloned\n"),
            ("sys/class/dmi/id/product_uuid", "1\n"),
            ("sys/class/net/eth0/device", ""),
            ("sys/class/net/eth0/addr_assign_type", "0\n"),
            ("sys/class/net/eth0/address", "02:00:00:00:00:01\n"),
        ];
        for (name, content) in usual.iter().chain(files) {
            let file = root.path().join(name);
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, content).unwrap();
        }
        machine(root.path())
    }

    #[test]
    fn a_clone_is_told_apart_by_its_firmware_or_its_network_card() {
        for name in
            ["etc/machine-id", "sys/class/dmi/id/product_uuid", "sys/class/net/eth0/address"]
        {
            assert_ne!(machine_with(&[(name, "other\n")]), machine_with(&[]), "{name}");
        }
    }

    #[test]
    fn interfaces_that_come_and_go_do_not_make_another_machine() {
        let more = [
            ("sys/class/net/br0/addr_assign_type", "0\n"),
            ("sys/class/net/br0/address", "a bridge\n"),
            ("sys/class/net/enp1/device", ""),
            ("sys/class/net/enp1/addr_assign_type", "1\n"),
            ("sys/class/net/enp1/address", "drawn at boot\n"),
            ("sys/class/net/eth1/device", ""),
            ("sys/class/net/eth1/addr_assign_type", "0\n"),
            ("sys/class/net/eth1/address", "plugged in\n"),
        ];
        assert_eq!(machine_with(&more), machine_with(&[]));
    }
}
