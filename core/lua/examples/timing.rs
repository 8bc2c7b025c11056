//! Times an ordinary script, and scripts that try to run for as long as they can.

use tallyport_lua::{Call, Commands, Input};
use tallyport_model::step::MAX_SCRIPT_WORK;

struct Constant;

impl Commands for Constant {
    fn call(&mut self, _: Call) -> Option<(Vec<u8>, u64)> {
        Some((b"$2\r\n17\r\n".to_vec(), 0))
    }
}

#[expect(clippy::disallowed_methods, reason = "it measures")]
fn main() {
    static START: std::sync::LazyLock<std::time::Instant> =
        std::sync::LazyLock::new(std::time::Instant::now);
    if std::env::args().any(|argument| argument == "--clock") {
        tallyport_lua::set_cpu_clock(|| START.elapsed());
    }
    for (first, unit, last) in [
        (
            "",
            "if redis.call('HGET', KEYS[1], 'a' .. ARGV[1]) then redis.call('DEL', KEYS[2]) end ",
            "",
        ),
        ("local a ", "a=a ", ""),
        ("local a ", "a=function()end ", ""),
        ("return 1", "+1", ""),
        ("return ", "(", ""),
        ("return ", "{", ""),
        ("return KEYS", ".a", ""),
        ("return KEYS", "()", ""),
        ("if a then ", "elseif a then ", "end"),
    ] {
        let source = [first, &unit.repeat(65_000 / unit.len()), last].concat();
        let began = std::time::Instant::now();
        let error = tallyport_lua::compile(&source.as_str().into()).err();
        println!("{:>9.1?} to compile 64 KiB of {unit:.20}: {error:.100?}", began.elapsed());
    }
    let ordinary =
        "local n = 0 for i = 1, 5 do n = n + redis.call('HGET', KEYS[1], 'f' .. i) end return n";
    let input = Input { keys: &["key".into()], arguments: &[], seed: 1 };
    for source in [ordinary].into_iter().chain(include_str!("../tests/endless.txt").lines()) {
        let script = source.into();
        let mut runs = [(); 5].map(|()| {
            let (began, mut work) = (std::time::Instant::now(), MAX_SCRIPT_WORK);
            let failure = tallyport_lua::run(&script, &input, &mut work, &mut Constant).err();
            (began.elapsed(), MAX_SCRIPT_WORK - work, failure)
        });
        runs.sort_by_key(|run| run.0);
        let (median, work, failure) = &runs[2];
        println!("{median:>9.1?} {work:>7} {:<22.22} {source:.110}", format!("{failure:?}"));
    }
}
