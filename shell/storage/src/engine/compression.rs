//! Has RocksDB [compress](compression) the blocks of its last level, where nearly all old outcomes are.
//!
//! This happens below the rows, so no name, value or order depends on it. RocksDB keeps blocks whole in
//! its cache, so a worker never decompresses one. The upper levels are small and often rewritten, so
//! they are left alone. journal/decisions/compression.md has the measurements.

use std::{cell::Cell, ptr, slice};

use librocksdb_sys::rocksdb_options_t;
use rocksdb::{AsRawPtr, Options};
use tallyport_model::codec::compression;

thread_local! {
    static EXPANSION: Cell<usize> = const { Cell::new(0) };
}

/// How much larger than in their files the blocks were that this thread has read since it last asked.
pub fn take_expansion() -> usize {
    EXPANSION.take()
}

/// Has a column family compress the tables of its last level. Without this it could not read them.
#[expect(unsafe_code, reason = "only C++ can give RocksDB a kind of compression")]
pub fn enable(options: &mut Options) {
    type Convert = unsafe extern "C" fn(*const u8, usize, *mut u8, usize) -> usize;

    unsafe extern "C" {
        fn tallyport_set_compression(options: *mut rocksdb_options_t, to: Convert, from: Convert);
    }

    /// RocksDB lends `length` bytes at `input` and `room` bytes at `output` for the whole call.
    unsafe extern "C" fn convert<const IS_READ: bool>(
        input: *const u8,
        length: usize,
        output: *mut u8,
        room: usize,
    ) -> usize {
        // SAFETY: see above. The pointer of a RocksDB slice is never null.
        let input = unsafe { slice::from_raw_parts(input, length) };
        let result = if IS_READ {
            EXPANSION.set(EXPANSION.get().saturating_add(room.saturating_sub(length)));
            compression::decompress(input)
        } else {
            compression::compress(input)
        };
        let Some(result) = result.filter(|it| it.len() <= room) else { return 0 };
        // SAFETY: it fits, and it is an allocation of our own.
        unsafe { ptr::copy_nonoverlapping(result.as_ptr(), output, result.len()) };
        result.len()
    }

    // SAFETY: the options are borrowed exclusively, and the functions do what `compression.cc` asks of them.
    unsafe { tallyport_set_compression(options.as_raw_ptr(), convert::<false>, convert::<true>) }
}

#[cfg(test)]
mod tests {
    use std::{fs, path::Path};

    use tallyport_model::{
        GroupId, NodeId, ReplicaId,
        disk::Applied,
        rows::{Query, Row},
    };

    use super::take_expansion;
    use crate::{Config, Disk, engine::keys::Family, error::DiskError, fs_util, layout::ENGINE};

    const GROUP: GroupId = GroupId(0);

    /// Rows like those of trades' outcomes, in order.
    fn outcomes() -> Vec<Row> {
        let mut rng = fastrand::Rng::with_seed(1);
        let outcome = |time: u64| {
            let mut uuid = format!("{time:012x}{:020x}", rng.u128(..1 << 80));
            [20, 16, 12, 8].into_iter().for_each(|at| uuid.insert(at, '-'));
            let id = format!("{{p{}}}{uuid}", rng.u32(10_000..100_000));
            let (time, cursor) = (time.to_be_bytes(), rng.u32(..).to_be_bytes());
            let name = [&[2, 1], &time[2..], &cursor, &[0, 44], id.as_bytes()].concat();
            let random = rng.u128(..).to_le_bytes();
            let value = [&random[..3], b"clock\x01\x0b", &random[8..], &[0; 3]].concat();
            Row { name: name[..].into(), value: value[..].into() }
        };
        (1_800_000_000_000..).take(10_000).map(outcome).collect()
    }

    fn open(dir: &Path) -> Disk {
        let config = Config { reserve: Some(0), ..Config::new(dir, 32 << 20, 1) };
        Disk::open(&config, |_, _| {}).unwrap().0
    }

    /// Returns the size of the outcomes' table as it was flushed, and leaves them in the last level.
    fn store(disk: &Disk, rows: &[Row]) -> u64 {
        let (engine, (position, membership)) = (&disk.shared.engine, Default::default());
        let applied = Applied { replica: ReplicaId::new(NodeId(1), 0), position, membership };
        // Tables that overlap cannot just be moved down.
        for first in [0, 1] {
            let half: Vec<_> = rows.iter().skip(first).step_by(2).cloned().collect();
            engine.put(GROUP, &half, Some(&applied)).unwrap();
            engine.flush().unwrap();
        }
        let flushed = engine.size();
        assert!(engine.compact(Family::Receipts, [&[0], &[1]], 0));
        flushed
    }

    /// The path and the bytes of the one table that records our kind of compression.
    fn compressed_table(dir: &Path) -> (std::path::PathBuf, Vec<u8>) {
        let tables = fs_util::list(&dir.join(ENGINE), |name| name.ends_with(".sst")).unwrap();
        let tables = tables.into_iter().filter_map(|it| Some((it.clone(), fs::read(it).ok()?)));
        let is_ours = |bytes: &[u8]| memchr::memmem::find(bytes, b"Tallyport;80;").is_some();
        let [table] = tables.filter(|it| is_ours(&it.1)).collect::<Vec<_>>().try_into().unwrap();
        table
    }

    #[test]
    fn outcomes_in_the_last_level_take_about_half_the_space_and_are_read_as_they_were() {
        let (dir, rows) = (tempfile::tempdir().unwrap(), outcomes());
        let disk = open(dir.path());
        let flushed = store(&disk, &rows) as usize;
        let compressed = compressed_table(dir.path()).1.len();
        assert!(compressed * 100 < flushed * 55, "{compressed} of {flushed}");

        let engine = &disk.shared.engine;
        take_expansion();
        assert!(engine.load(GROUP, &Query::Prefix("".into())).unwrap() == rows);
        let saved = flushed - compressed;
        assert!(take_expansion().abs_diff(saved) < saved / 10);
        for row in &rows {
            let found = engine.load(GROUP, &Query::Row(row.name.clone())).unwrap();
            assert_eq!(found, std::slice::from_ref(row));
        }
    }

    #[test]
    fn a_damaged_block_is_reported_and_is_not_taken_for_a_missing_outcome() {
        let (dir, rows) = (tempfile::tempdir().unwrap(), outcomes());
        let disk = open(dir.path());
        store(&disk, &rows);
        let (path, mut bytes) = compressed_table(dir.path());
        bytes[100] ^= 1;
        fs::write(path, bytes).unwrap();
        let found = disk.shared.engine.load(GROUP, &Query::Row(rows[0].name.clone()));
        assert!(matches!(found, Err(DiskError::Damaged(_))), "{found:?}");
    }
}
