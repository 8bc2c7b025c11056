//! A first line such as `#!lua flags=no-writes`.

const NO_WRITES: &[u8] = b"no-writes";
/// The others allow what is always allowed, or never arises.
const FLAGS: [&[u8]; 5] =
    [NO_WRITES, b"allow-oom", b"allow-stale", b"no-cluster", b"allow-cross-slot-keys"];

/// Whether a script says that it does not write.
pub fn forbids_writes(source: &[u8]) -> bool {
    flags(source).is_ok_and(|(flags, _)| flags.contains(&NO_WRITES))
}

/// The script without the words of that line, if they are valid.
pub fn strip(source: &[u8]) -> Result<&[u8], String> {
    flags(source).map(|(_, code)| code)
}

fn flags(source: &[u8]) -> Result<(Vec<&[u8]>, &[u8]), String> {
    if !source.starts_with(b"#!") {
        return Ok((Vec::new(), source));
    }
    let (line, code) =
        source.split_at(memchr::memchr(b'\n', source).ok_or("ERR Invalid script shebang")?);
    let fault = |what: &str, word: &[u8]| format!("ERR {what}: {}", crate::error_text(word));
    let mut words = line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    if let Some(engine) = words.next().filter(|&engine| engine != b"#!lua") {
        return Err(fault("Unexpected engine in script shebang", engine));
    }
    let mut flags = Vec::new();
    for option in words {
        let list = option
            .strip_prefix(b"flags=")
            .ok_or_else(|| fault("Unknown lua shebang option", option))?;
        flags.extend(list.split(|&byte| byte == b',').filter(|flag| !flag.is_empty()));
    }
    match flags.iter().find(|flag| !FLAGS.contains(flag)) {
        Some(flag) => Err(fault("Unexpected flag in script shebang", flag)),
        None => Ok((flags, code)),
    }
}
