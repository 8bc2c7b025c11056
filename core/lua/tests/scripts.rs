//! Scripts by themselves: the language, the sandbox, the limits, and each parser on any input.

use std::collections::BTreeSet;

use proptest::prelude::*;
use tallyport_lua::{Call, Commands, Failure, Halt, Input};
use tallyport_model::{
    Blob,
    step::{MAX_SCRIPT_WORK, ReplyToken},
};

/// Answers each command with its number, and notes which were blind.
#[derive(Default)]
struct Counter(Vec<bool>);

impl Commands for Counter {
    fn call(&mut self, call: Call) -> Option<(Vec<u8>, u64)> {
        self.0.push(call.is_blind);
        (call.bytes != b"halt").then(|| (format!(":{}\r\n", self.0.len()).into_bytes(), 0))
    }
}

fn run_with(source: &[u8], arguments: &[Blob], calls: &mut Counter) -> Result<Vec<u8>, Failure> {
    let input = Input { keys: &["k".into()], arguments, seed: 1 };
    let reply = tallyport_lua::run(&source.into(), &input, &mut { MAX_SCRIPT_WORK }, calls)?;
    assert!(ReplyToken::is_one_reply(&reply));
    Ok(reply)
}

fn run(source: &str) -> String {
    let reply =
        match run_with(source.as_bytes(), &["a".into(), "2".into()], &mut Counter::default()) {
            Ok(reply) => reply,
            Err(Failure::Error { text, .. }) => format!("-{text}").into_bytes(),
            Err(Failure::Halt(halt)) => return format!("{halt:?}"),
        };
    let shown = |&byte: &u8| match byte {
        b' '..=b'~' => char::from(byte).into(),
        _ => format!("\\x{byte:02x}"),
    };
    reply.iter().map(shown).collect::<String>().replace("\\x0d\\x0a", " ").trim_end().into()
}

#[test]
fn scripts_reply_as_they_do_in_redis() {
    let cases = include_str!("as_in_redis.txt").split("\n\n").skip(1);
    let cases = cases.map(|case| case.trim_end().split_once('\n').unwrap());
    let results = cases.map(|(source, expected)| (source, run(source), expected));
    let wrong: Vec<_> = results.filter(|(_, reply, expected)| reply != expected).collect();
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn every_endless_script_is_stopped_by_its_count_and_the_next_runs() {
    for source in include_str!("endless.txt").lines() {
        assert!(["Work", "Memory"].contains(&&*run(source)), "{source} gave {}", run(source));
        assert_eq!(run("return 1"), ":1");
    }
}

#[test]
fn what_luau_would_take_otherwise_than_redis_is_refused() {
    for source in [
        r#"return "\x41""#,
        r"return 'a\z  b'",
        r"return '\\\u{41}'",
        "return 0x10000000000000000",
        "return #setmetatable({}, {__len = function() return 5 end})",
        "local meta = {} setmetatable({}, meta) meta['__iter'] = ipairs",
        "return math.log(8, 2)",
        "return {('ag'):find('%g')}",
        "return {('ag'):gsub('[%G]', '')}",
        r"return ('a\0b'):match('\0b')",
        r"return ('a\0b'):gmatch('.\0')()",
        r"return ('%s'):format('a\0b')",
        "return ('%c'):format(0)",
        "table.insert({1, 2}, 0, 'x')",
    ] {
        assert!(run(source).starts_with("-ERR"), "{source} gave {}", run(source));
    }
    assert_eq!(run("return '__len'"), "$5 __len");
}

#[test]
fn a_run_rests_on_chance_only_if_it_has_drawn_or_an_address_may_have_shown() {
    for (source, expected) in [
        ("for k, v in pairs({a = {}, 2}) do tostring(k) end", false),
        ("local t = {[{}] = 1, 2} for _, v in ipairs(t) do string.format('%d', v) end", false),
        ("for word in ('a b'):gmatch('%a') do cmsgpack.pack({[word] = {}}) end", false),
        ("math.random()", true),
        ("tostring({})", true),
        ("tostring(next)", true),
        ("return `{KEYS}`", true),
        ("next({a = 1, b = 2, [{}] = 3})", true),
        ("for _ in pairs({a = 1, [pairs] = 2}) do break end", true),
        ("for _ in {[{}] = 1} do end", true),
        ("table.foreach({[{}] = 1}, function() end)", true),
        ("cmsgpack.pack({[{}] = 1})", true),
    ] {
        work_of(source);
        assert_eq!(tallyport_lua::rests_on_chance(source.as_bytes()), expected, "{source}");
    }
}

proptest::proptest! {
    /// `string.format` goes through the C library, as all of Redis's numbers do.
    #[test]
    fn every_number_becomes_the_text_that_c_gives_it(bits: u64, small in -1e4..1e4, power in -12..18) {
        let script = "local n = struct.unpack('<d', ARGV[1]) local c = string.format('%.14g', n)
            for _, it in ipairs({n .. '', '' .. n, table.concat({n}), ('%s'):format(n), tostring(n)}) do
                assert(it == c, it .. ' is not ' .. c)
            end";
        let scale = 10f64.powi(power);
        for number in [f64::from_bits(bits), small * scale, f64::round(small) * scale] {
            let arguments = [Blob::new(&number.to_le_bytes())];
            let reply = run_with(script.as_bytes(), &arguments, &mut Counter::default());
            assert!(reply.is_ok(), "{reply:?}");
        }
    }
}

fn work_of(source: &str) -> u64 {
    let mut left = MAX_SCRIPT_WORK;
    let reply =
        tallyport_lua::run(&source.into(), &Input::default(), &mut left, &mut Counter::default());
    assert!(reply.is_ok(), "{source} gave {reply:?}");
    MAX_SCRIPT_WORK - left
}

#[test]
fn a_statement_that_is_turned_round_is_charged_nothing_for_it() {
    let [bare, turned] = ["", "t[1], t[2], t[3] = t[3], t[1], t[2]"]
        .map(|it| work_of(&format!("local t = {{1, 2, 3}} for i = 1, 10000 do {it} end")));
    assert!(turned < bare + 1000, "{turned} against {bare}");
}

#[test]
fn cheap_functions_can_be_called_as_often_as_in_the_last_release() {
    for (turns, call) in [
        (31_000, "string.len('abc')"),
        (31_000, "math.log(i)"),
        (31_000, "math.ldexp(1, 3)"),
        (15_000, "string.byte('abc', 2)"),
        (12_000, "unpack(KEYS, 1, 2)"),
        (30, "string.gsub(string.rep('a', 1000), '.', {a = 'b'})"),
        (7700, "string.rep('abc', 2)"),
    ] {
        work_of(&format!("for i = 1, {turns} do {call} end"));
    }
}

#[test]
fn a_loop_that_fills_a_table_pays_little_more_than_for_its_turns() {
    let [bare, filling] =
        ["", "t[i] = i"].map(|it| work_of(&format!("local t = {{}} for i = 1, 30000 do {it} end")));
    assert!(filling < bare * 5 / 4, "{filling} against {bare}");
}

#[test]
fn a_statement_that_is_turned_round_moves_no_later_line() {
    let source = "local t = {} t[1], -- a\n t[2] -- b\n =\n 1, 2 -- c\n error('x')";
    assert_eq!(run(source), "-ERR user_script:5: x");
}

#[test]
fn a_script_cannot_catch_its_halt_or_call_anything_after_it() {
    let mut calls = Counter::default();
    let source = b"pcall(redis.call, 'halt') redis.pcall('more') return 1";
    assert_eq!(run_with(source, &[], &mut calls), Err(Failure::Halt(Halt::Call)));
    assert_eq!(calls.0.len(), 1);
    assert_eq!(run("pcall(string.rep, 'x', 1e8) return 1"), "Memory");
}

/// This walks all that a script can reach, so a table that is added later is tried too.
#[test]
fn nothing_that_outlives_a_run_can_be_changed() {
    let source = "
        local seen, count = {[KEYS] = true, [ARGV] = true}, 0
        local function visit(value, path)
            if type(value) ~= 'table' or seen[value] then return end
            seen[value], count = true, count + 1
            assert(not pcall(rawset, value, 'mark', 1), path)
            assert(not pcall(setmetatable, value, {}), path)
            assert(not pcall(table.insert, value, 1), path)
            visit(getmetatable(value), path .. ' metatable')
            for name, inner in pairs(value) do visit(inner, path .. '.' .. name) end
        end
        visit(_G, '_G') visit(getmetatable(''), 'string') visit(getmetatable(cjson.null), 'null')
        xpcall(cjson.decode, function(problem) assert(type(problem) == 'string') end)
        return count";
    assert_eq!(run(source), ":11");
    for name in
        "os io require load loadstring getfenv setfenv debug coroutine buffer print".split(' ')
    {
        assert!(run(&format!("return {name}")).contains("nonexistent global"), "{name}");
    }
}

#[test]
fn deep_scripts_fail_without_overflowing_a_workers_stack() {
    let nested = ["(", "{", "-", "function() return ", "1 + ", "a.", "a().", "'a' .. ", "not "];
    let mut sources =
        Vec::from(nested.map(|it| format!("return {}", it.repeat(60_000 / it.len()))));
    sources.extend(
        [
            "local function f() return 1 + f() end return f()",
            "local function f() return (string.gsub('a', '.', f)) end return f()",
            "local function f() table.sort({1, 2}, f) end return f()",
            "local function f() return assert(pcall(f)) end return f()",
            "return setmetatable({}, {__index = function(t, k) return t[k] end}).x",
            "return cjson.decode(string.rep('[', 1e5))",
            "return cmsgpack.unpack(string.rep('\\145', 1e5))",
            "local t = {} t[1] = t return cjson.encode(t)",
            "local t = {} t[1] = t return t",
            "return string.rep('a', 300):match(string.rep('a?', 300) .. 'b')",
        ]
        .map(String::from),
    );
    for source in sources.iter().map(|it| it.replace("--", "- -")) {
        let reply = run(&source);
        assert!(reply.starts_with("-ERR") || reply == "Work", "{source:.60} gave {reply:.60}");
    }
}

#[test]
fn the_deepest_trees_compile_without_overflowing_a_workers_stack() {
    for link in [".a", "()", "''", "{}", "[1]", ":a()", "+1", "<1", " or a"] {
        let chain = link.repeat(900) + ")";
        let chains = 65_000 / (chain.len() + 1);
        let tree = format!("{}a{}", "(".repeat(chains), chain.repeat(chains));
        for source in [format!("return {tree}"), format!("if {tree} then end")] {
            assert!(run(&source).starts_with("-ERR"), "{link}");
        }
    }
}

#[test]
fn a_script_with_a_zero_byte_does_not_run_in_part() {
    for rest in ["-- \0\n redis.call('b')", "\0 redis.call('b')", "--[[\0]]", "return '\0'"] {
        let (source, mut calls) = (format!("redis.call('a')\n{rest}"), Counter::default());
        let result = run_with(source.as_bytes(), &[], &mut calls);
        let is_named = |text: &str| text.contains(":2: a script may not hold a zero byte");
        assert!(
            matches!(&result, Err(Failure::Error { text, .. }) if is_named(text)),
            "{result:?}"
        );
        assert!(calls.0.is_empty());
    }
}

/// Optimised code would leave the calls out.
#[test]
fn a_script_cannot_turn_the_optimiser_on() {
    let calls = "local function f() end for i = 1, 4e4 do f() f() f() end return 1";
    for order in ["--!optimize 2", "--!native", "#!lua\n-- a\n--!optimize 2"] {
        assert_eq!(run(&format!("{order}\n{calls}")), "Work");
    }
    assert!(run(&format!("@native {calls}")).contains("may not use the attribute"));
    assert_eq!(run("-- @native\nreturn '@native'"), "$7 @native");
}

#[test]
fn every_bit_of_a_seed_counts() {
    let roll = "return math.random(2^30) .. '-' .. math.random(2^30)";
    let given = (0..64).map(|bit| {
        let (input, calls) =
            (Input { seed: 1 << bit, ..Input::default() }, &mut Counter::default());
        tallyport_lua::run(&roll.into(), &input, &mut { MAX_SCRIPT_WORK }, calls).unwrap()
    });
    assert_eq!(BTreeSet::from_iter(given).len(), 64);
    let chosen = (0..100).map(|power| run(&format!("math.randomseed(2^{power}) {roll}")));
    assert_eq!(BTreeSet::from_iter(chosen).len(), 100);
    assert_eq!(run("local n = math.random(2^40, 2^41) return n > 2^40 and n < 2^41"), ":1");
}

#[test]
fn a_small_seed_gives_the_numbers_that_luau_gives() {
    for seed in ["0", "42", "-7", "1.9", "2^31 - 1"] {
        let source = format!(
            "math.randomseed({seed}) return ('%.17g %d %d'):format(math.random(), math.random(6), math.random(-1e9, 2e9))"
        );
        let expected: String = mlua::Lua::new().load(&source).eval().unwrap();
        assert_eq!(run(&source), format!("${} {expected}", expected.len()));
    }
}

#[test]
fn only_a_call_whose_reply_and_error_nobody_sees_is_blind() {
    for (source, expected) in [
        ("redis.call('a') redis.call('b'); local x = redis.call('c')", &[true, true, false][..]),
        ("if redis.call('a') then redis.call('b', redis.call('c')) end", &[false, false, true]),
        ("local t = {1; redis.call('a')} redis.pcall('b')", &[false, false]),
        ("pcall(function() redis.call('a') end) redis.call('b')", &[false, true]),
        ("local x = -- redis.call('a')\n redis.call('b') --[[ ]] redis.call('c')", &[false, true]),
        ("local x = if true then redis.call('a') else 0", &[false]),
        ("local own = redis local redis = {call = own.pcall} redis.call('a')", &[false]),
    ] {
        let mut calls = Counter::default();
        run_with(source.as_bytes(), &[], &mut calls).unwrap();
        assert_eq!(calls.0, expected, "{source}");
    }
    assert_eq!(
        run("return ' redis.call() ' .. [[ redis.call() ]]"),
        "$28  redis.call()  redis.call()"
    );
}

#[test]
fn a_first_line_may_forbid_writes() {
    assert!(tallyport_lua::forbids_writes(b"#!lua flags=allow-oom,no-writes\r\nreturn 1"));
    assert!(!tallyport_lua::forbids_writes(b"#!lua\nreturn 'flags=no-writes'"));
    assert_eq!(run("#!lua\nerror('x')"), "-ERR user_script:2: x");
}

fn expressions() -> impl Strategy<Value = String> {
    let leaves = prop::sample::select(
        &["redis.call('a')", "1", "'redis.call(\\')'", "[=[ ]] ) ]=]", "x"][..],
    );
    let forms = [
        "(A)",
        "A and B",
        "A or B",
        "not A",
        "{A; B}",
        "{A, [1] = B}",
        "redis.call('a', #{A})",
        "A --)\n",
        "(function() A end)()",
        "(function() redis.call('a') return A end)()",
        "if A then B else A",
        "(function() x = A redis.call('a') x = {x, B} end)()",
        "(function() if A then redis.call('a') else return B end end)()",
        "(function() repeat redis.call('a') until A or 1 end)()",
    ];
    leaves.prop_map(String::from).prop_recursive(4, 24, 2, move |inner| {
        (prop::sample::select(forms.to_vec()), inner.clone(), inner)
            .prop_map(|(form, a, b)| form.replace('B', &b).replace('A', &a))
    })
}

/// Mostly these pieces, with any bytes among them.
fn soup(pieces: &'static str) -> impl Strategy<Value = Blob> {
    let known = prop::sample::select(Vec::from_iter(pieces.split(' ').map(Vec::from)));
    let piece = prop_oneof![8 => known, 1 => prop::collection::vec(any::<u8>(), 1..3)];
    prop::collection::vec(piece, 0..12).prop_map(|pieces| Blob::new(&pieces.concat()))
}

/// The script must end, and none of its assertions may fail.
fn survives(source: &str, arguments: &[Blob]) -> Result<(), TestCaseError> {
    let result = run_with(source.as_bytes(), arguments, &mut Counter::default());
    prop_assert!(result.is_ok(), "{result:?}");
    Ok(())
}

/// What a library has read and written, it reads as the same again.
fn round_trip(read: &str, write: &str) -> String {
    format!(
        "local function same(a, b)
            if type(a) ~= 'table' then return a == b or a ~= a end
            for k, v in pairs(a) do if type(k) ~= 'table' and not same(v, b[k]) then return false end end
            return true
        end
        local ok, text = pcall(function() return {write}(({read}(ARGV[1]))) end)
        if ok then local value = {read}(text) assert(same(value, {read}({write}(value))), text) end"
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    /// A bare `redis` turns the search for blind calls off. The number is as long, since a syntax
    /// error may name a column.
    #[test]
    fn finding_blind_calls_changes_no_result(expression in expressions()) {
        let [marked, plain] = ["12345", "redis"].map(|it| run(&format!("local _, x = {it} return {{{expression}, x}}")));
        prop_assert_eq!(marked, plain);
    }

    #[test]
    fn turning_assignments_round_changes_no_result_on_different_places(a in expressions(), b in expressions()) {
        // A source that has the name `__1` is left as it is.
        let [turned, plain] = ["y", "__1"].map(|it| run(&format!("local t, x, {it} = {{}} t.a, t['b'] = {a}, {b} return {{{{t.a}}, {{t.b}}, x}}")));
        prop_assert!(turned == plain || turned.starts_with("-ERR") && plain.starts_with("-ERR"), "{turned} {plain}");
    }

    #[test]
    fn any_source_is_run_or_refused(source in soup("#!lua flags= no-writes \n redis.call( ) [[ ]] [=[ -- ' \" \\ { } ; if ` x x, x[x], x.x= = ] function end")) {
        _ = run_with(&source, &[], &mut Counter::default());
    }

    #[test]
    fn json_is_read_or_refused(text in soup("[ ] { } , : \" \"a\" \"a\": 1 -2.5e3 1e999 null true \\u \\ud83d 00e9 \\n [1]")) {
        survives(&round_trip("cjson.decode", "cjson.encode"), &[text])?;
    }

    #[test]
    fn any_string_survives_both_encodings(text in any::<Vec<u8>>()) {
        let source = "local s = ARGV[1] assert(cjson.decode(cjson.encode(s)) == s and cmsgpack.unpack(cmsgpack.pack(s)) == s)";
        survives(source, &[Blob::new(&text)])?;
    }

    #[test]
    fn message_pack_is_read_or_refused(bytes in prop::collection::vec(prop_oneof![any::<u8>(), 0x80..0x84u8, 0x90..0x94u8, 0..3u8], 0..24)) {
        survives(&round_trip("cmsgpack.unpack", "cmsgpack.pack"), &[Blob::new(&bytes)])?;
    }

    #[test]
    fn a_layout_is_followed_or_refused(format in soup("< > ! b H i I l f d x c s 0 3 8 99999999999"), data in any::<Vec<u8>>(), number in any::<f64>()) {
        let source = "local format, n = ARGV[1], tonumber(ARGV[3])
            pcall(struct.unpack, format, ARGV[2]) pcall(struct.unpack, format, ARGV[2], n)
            local is_sized, size = pcall(struct.size, format)
            local is_packed, packed = pcall(struct.pack, format, n, n, n, n, n, n, n, n, n, n, n, n)
            assert(not (is_sized and is_packed) or #packed == size)";
        survives(source, &[format, Blob::new(&data), number.to_string().as_str().into()])?;
    }

    #[test]
    fn no_reply_is_whole_if_it_is_cut_or_continued(reply in soup("*1\r\n *2\r\n %1\r\n $1\r\na\r\n =5\r\ntxt:a\r\n :1\r\n _\r\n *-1\r\n $ * 4294967295 \r\n")) {
        if ReplyToken::is_one_reply(&reply) {
            prop_assert!((0..reply.len()).all(|end| !ReplyToken::is_one_reply(&reply[..end])));
            prop_assert!(!ReplyToken::is_one_reply(&reply.repeat(2)));
        }
    }
}

#[test]
fn a_plain_call_of_the_library_costs_about_a_turn_of_a_loop() {
    for call in ["math.random(1, 6)", "setmetatable(t, t)", "math.max(i, '1736421234567')"] {
        assert_eq!(run(&format!("local t = {{}} for i = 1, 30000 do {call} end return 1")), ":1");
    }
}
