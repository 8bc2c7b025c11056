use std::io::Write;
fn main() {
    let dir = std::env::args().nth(1).unwrap();
    let db = rocksdb::DB::open_cf_for_read_only(&rocksdb::Options::default(), dir, ["receipts"], false).unwrap();
    let mut out = std::io::BufWriter::new(std::io::stdout().lock());
    for kv in db.iterator_cf(db.cf_handle("receipts").unwrap(), rocksdb::IteratorMode::Start) {
        let (k, v) = kv.unwrap();
        for b in [k, v] { out.write_all(&(b.len() as u32).to_le_bytes()).unwrap(); out.write_all(&b).unwrap(); }
    }
}
