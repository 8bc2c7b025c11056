//! What a script can take of its thread's time. The clock here gains a millisecond at each reading.

use std::{cell::Cell, time::Duration};

use tallyport_lua::{Call, Commands, Failure, Halt, Input, begin_turn, compile};
use tallyport_model::{Blob, step::MAX_SCRIPT_WORK};

const DIGITS: usize = 100_000;
const TOO_SLOW: Result<(), Failure> = Err(Failure::Halt(Halt::Time));

struct LongReply;

impl Commands for LongReply {
    fn call(&mut self, _: Call) -> Option<(Vec<u8>, u64)> {
        Some((format!("${DIGITS}\r\n{}\r\n", "0".repeat(DIGITS)).into_bytes(), 0))
    }
}

fn run(source: &str, arguments: &[Blob]) -> Result<(), Failure> {
    run_within(source, arguments, &mut { MAX_SCRIPT_WORK })
}

fn run_within(source: &str, arguments: &[Blob], work: &mut u64) -> Result<(), Failure> {
    thread_local!(static READINGS: Cell<u64> = const { Cell::new(0) });
    tallyport_lua::set_cpu_clock(|| Duration::from_millis(READINGS.replace(READINGS.get() + 1)));
    let input = Input { arguments, ..Input::default() };
    tallyport_lua::run(&source.into(), &input, work, &mut LongReply).map(drop)
}

#[test]
fn operators_on_long_strings_are_stopped_with_no_loop_and_no_call() {
    let long = [Blob::from(&*"0".repeat(DIGITS))];
    for (origin, arguments) in [
        ("ARGV[1]".to_string(), &long[..]),
        ("redis.call('GET', 'k')".into(), &[]),
        (format!("('0'):rep({DIGITS})"), &[]),
        (format!("'0' {}", "s = s .. s ".repeat(17)), &[]),
        (format!("'{}'", "0".repeat(30_000)), &[]),
        (format!("`{}`", "0".repeat(30_000)), &[]),
    ] {
        for statement in ["x=s+s ", "x=-s ", "x=s<t ", "for i=1,s do end "] {
            let statements = statement.repeat(35_000 / statement.len());
            let source = format!("local s = {origin} local t, x = '' {statements}");
            // The second time, Luau has the string already.
            for _ in 0..2 {
                assert_eq!(run(&source, arguments), TOO_SLOW, "{statement} on {origin:.30}");
            }
        }
    }
}

#[test]
fn builtin_metamethods_are_stopped_too() {
    let statements = "x=t.a ".repeat(10_000);
    let source = format!("local t, x = setmetatable({{}}, {{__index = table.maxn}}) {statements}");
    assert_eq!(run(&source, &[]), TOO_SLOW);
}

#[test]
fn a_long_script_or_a_long_string_alone_is_not_stopped() {
    assert_eq!(run("return ARGV[1] + ARGV[1]", &[Blob::from(&*"0".repeat(DIGITS))]), Ok(()));
    let source = format!("local s, x = ARGV[1] {}", "x=s+s ".repeat(10_000));
    assert_eq!(run(&source, &["1".into()]), Ok(()));
}

#[test]
fn a_turn_compiles_only_so_much_and_the_next_goes_on() {
    for body in ["-".repeat(60_000), "_ = function() end ".repeat(230)] {
        let script = |number| format!("if false then {body}\n end return {number}");
        let compiles = |number| compile(&Blob::from(&*script(number))).unwrap();
        begin_turn();
        assert_eq!((0..100).filter(|&number| compiles(number)).count(), 5);
        assert_eq!([run(&script(4), &[]), run(&script(5), &[])], [Ok(()), TOO_SLOW]);
        begin_turn();
        assert_eq!(run(&script(5), &[]), Ok(()));
    }
}

/// With this clock, each such run takes a millisecond or two that its work does not account for.
fn run_briefly(work: &mut u64) -> Result<(), Failure> {
    run_within("return 1", &[], work)
}

#[test]
fn the_runs_of_a_request_share_their_time() {
    let mut work = MAX_SCRIPT_WORK;
    let served = (0..1000).filter(|_| run_briefly(&mut work).is_ok()).count();
    assert!((10..=21).contains(&served), "{served}");
    let given = work;
    assert_eq!(run_briefly(&mut work), TOO_SLOW);
    assert!(work < given);
    assert_eq!(run_briefly(&mut { MAX_SCRIPT_WORK }), Ok(()));
}

#[test]
fn a_turn_of_slow_runs_begins_no_more_and_takes_no_work_for_that() {
    begin_turn();
    let served = (0..1000).filter(|_| run_briefly(&mut { MAX_SCRIPT_WORK }).is_ok()).count();
    assert!((30..=61).contains(&served), "{served}");
    let mut work = MAX_SCRIPT_WORK;
    assert_eq!((run_briefly(&mut work), work), (TOO_SLOW, MAX_SCRIPT_WORK));
    begin_turn();
    assert_eq!(run_briefly(&mut work), Ok(()));
}

#[test]
fn collections_count_against_the_turn() {
    let served = |source: &str| {
        begin_turn();
        // With so little work, a run ends at its first interrupt, before it reads the clock again.
        let mut runs = 0;
        while tallyport_lua::has_time_to_run() {
            runs += 1;
            _ = run_within("return 1", &[Blob::from(&*format!("{runs}{source}"))], &mut 8);
        }
        runs
    };
    assert!(served(&"x".repeat(600_000)) < served("x") * 3 / 4);
}

#[test]
fn a_working_set_weighs_each_source_once() {
    let source = |number: usize| Blob::from(&*format!("--{number}{}", "x".repeat(60_000)));
    let mut set = tallyport_lua::WorkingSet::default();
    assert!((0..100).all(|_| set.fits_with(&source(0))));
    assert_eq!((0..200).filter(|&number| set.fits_with(&source(number))).count(), 137);
}

#[test]
fn a_working_set_that_is_used_from_the_top_in_each_turn_is_compiled_once_and_no_more_is_kept() {
    let compiles = |number: usize| {
        compile(&Blob::from(&*format!("--{number}{}", "x".repeat(60_000)))).unwrap()
    };
    let turns_for = |numbers: std::ops::Range<usize>| {
        (1..100).find(|_| {
            begin_turn();
            numbers.clone().all(compiles)
        })
    };
    assert_eq!([0..137, 200..337, 400..550].map(turns_for), [Some(28), Some(28), None]);
}
