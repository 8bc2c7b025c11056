//! Times an ordinary script, and scripts that try to run for as long as they can.

use tallyport_lua::{Call, Commands, Input, Program};
use tallyport_model::step::MAX_SCRIPT_WORK;

struct Constant;

impl Commands for Constant {
    fn call(&mut self, _: Call) -> Option<(Vec<u8>, u64)> {
        Some((b"$2\r\n17\r\n".to_vec(), 0))
    }

    fn is_permitted(&mut self, _: &[&[u8]]) -> Result<bool, String> {
        Ok(true)
    }
}

#[expect(clippy::disallowed_methods, reason = "it measures")]
fn main() {
    let ordinary = "local n = 0 for i = 1, 5 do n = n + redis.call('HGET', KEYS[1], 'f' .. i) end return n";
    let input = Input { keys: &["key".into()], arguments: &[], seed: 1 };
    for source in [ordinary].into_iter().chain(include_str!("../tests/endless.txt").lines()) {
        let program = Program::compile(source.as_bytes()).unwrap();
        let mut runs = [(); 5].map(|()| {
            let (began, mut work) = (std::time::Instant::now(), MAX_SCRIPT_WORK);
            let failure = program.run(&input, &mut work, &mut Constant).err();
            (began.elapsed(), MAX_SCRIPT_WORK - work, failure)
        });
        runs.sort_by_key(|run| run.0);
        let (median, work, failure) = &runs[2];
        println!("{median:>9.1?} {work:>7} {:<22.22} {source:.110}", format!("{failure:?}"));
    }
}
