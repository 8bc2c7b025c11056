//! Durations, sizes, addresses, names and paths, as people type them into flags, variables and files.
//!
//! A spelling that has one meaning is accepted. One that has two is refused, with the words to use.

use std::{ffi::OsString, os::unix::ffi::OsStrExt, path::PathBuf, time::Duration};

use anyhow::{Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::builder::{OsStringValueParser, TypedValueParser};

/// No setting needs more, and the sums that a node makes of its sizes stay far from overflowing.
const MAX_SIZE: ByteSize = ByteSize::pib(1);

pub fn duration(text: &str) -> Result<Duration> {
    ensure!(!has_unit(text, "M"), "M may mean minutes or months; write 5m or 5months");
    // The parser would join the digits of "1 30m".
    let is_split = |(one, next): (&str, &str)| {
        one.ends_with(|it: char| it.is_ascii_digit())
            && next.starts_with(|it: char| it.is_ascii_digit())
    };
    let words = || text.split_whitespace();
    ensure!(!words().zip(words().skip(1)).any(is_split), "give each number a unit, as in 1h 30m");
    humantime::parse_duration(&text.trim().to_lowercase())
        .map_err(|why| anyhow!("{why}; write a number and a unit, such as 30s, 5m, 12h or 30d"))
}

/// For a period that is far more likely to be months than minutes.
pub fn long_duration(text: &str) -> Result<Duration> {
    ensure!(!has_unit(text, "m"), "m may mean minutes or months; write 6min or 6months");
    duration(text)
}

fn has_unit(text: &str, unit: &str) -> bool {
    text.split(|it: char| !it.is_alphabetic()).any(|word| word == unit)
}

pub fn size(text: &str) -> Result<ByteSize> {
    let advice = "write a number and a unit, such as 512MiB or 16GiB";
    let size: ByteSize = text.trim().parse().map_err(|why| anyhow!("{why}; {advice}"))?;
    // A bare number is bytes, but a small one was meant as something else.
    let is_bare = !text.contains(char::is_alphabetic);
    ensure!(!is_bare || size >= ByteSize::mib(1), "{advice}");
    ensure!(size <= MAX_SIZE, "that is more than {MAX_SIZE}");
    Ok(size)
}

/// A size for each second. Links are sold in bits, which are an eighth as much.
pub fn rate(text: &str) -> Result<ByteSize> {
    let text = text.trim().trim_end_matches("/s");
    let unit = text.trim_start_matches(|it: char| !it.is_alphabetic());
    let is_bits = unit.starts_with(char::is_uppercase) && unit.ends_with('b');
    ensure!(!is_bits, "{unit} may mean bits or bytes; write bytes a second, such as 64MiB");
    size(text)
}

/// Checks the shape of a `HOST:PORT`.
pub fn address(text: &str) -> Result<String, &'static str> {
    let is_of_host = |it: char| it.is_ascii_alphanumeric() || "-._:[]%".contains(it);
    match text.trim().rsplit_once(':') {
        Some((host, port))
            if !host.is_empty()
                && host.chars().all(is_of_host)
                && port.parse::<u16>().is_ok_and(|port| port > 0) =>
        {
            Ok(text.trim().to_owned())
        }
        _ => Err("write it as HOST:PORT"),
    }
}

/// A name that may be empty, as a variable is that a template has not filled in.
pub fn optional_name(text: &str) -> Result<String> {
    ensure!(!text.trim().contains(char::is_control), "a name has no control characters");
    Ok(text.trim().to_owned())
}

/// A directory that may be created, so that a slip would put data where nobody looks for it.
pub fn directory() -> impl TypedValueParser<Value = PathBuf> {
    OsStringValueParser::new().try_map(check_directory)
}

fn check_directory(path: OsString) -> Result<PathBuf> {
    let bytes = path.as_bytes();
    ensure!(!bytes.is_empty(), "it is empty");
    ensure!(!bytes.starts_with(b"~"), "only a shell knows what ~ means; write the whole path");
    ensure!(bytes == bytes.trim_ascii(), "it begins or ends with a space or a carriage return");
    let is_quoted = bytes.starts_with(b"\"") || bytes.starts_with(b"'");
    ensure!(!is_quoted, "its quotes would be part of its name; leave them out");
    let is_broken_url =
        bytes.to_ascii_lowercase().starts_with(b"s3:") && !bytes.starts_with(b"s3://");
    ensure!(!is_broken_url, "write a bucket as s3://BUCKET/PREFIX");
    Ok(path.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_duration_is_read_in_any_case_unless_that_changes_its_meaning() {
        for (text, seconds) in
            [("5m", 300), ("5MIN", 300), (" 1H 30m\r", 5400), ("30 Days", 2_592_000)]
        {
            assert_eq!(duration(text).unwrap().as_secs(), seconds, "{text}");
        }
        for text in ["5M", "5 M", "1H30M", "1 30m", "300", "1,5h", "-5m", ""] {
            assert!(duration(text).is_err(), "{text}");
        }
        assert!(long_duration("6m").is_err());
        assert_eq!(long_duration("6months").unwrap().as_secs() / 86_400, 182);
    }

    #[test]
    fn a_size_needs_a_unit_and_a_rate_is_not_in_bits() {
        for text in ["2GiB", "2Gi", "2 gib\r", "2147483648"] {
            assert_eq!(size(text).unwrap(), ByteSize::gib(2), "{text}");
        }
        for text in ["512", "1,5GB", "99999999EB", ""] {
            assert!(size(text).is_err(), "{text}");
        }
        assert_eq!(["100MB/s", "100mb"].map(|it| rate(it).unwrap()), [ByteSize::mb(100); 2]);
        for text in ["100Mb", "1Gb/s", "100Mbit", "100Mbps"] {
            assert!(rate(text).is_err(), "{text}");
        }
    }

    #[test]
    fn an_address_loses_its_spaces_and_is_no_url() {
        assert_eq!(
            [" db2:7379", "[::1]:1\r"].map(|it| address(it).unwrap()),
            ["db2:7379", "[::1]:1"]
        );
        for text in ["redis://db1:6379", "db1:7379 db2:7379", "db1:7379;db2:7379", "\"db1:1", "db1"]
        {
            assert!(address(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_directory_is_not_made_of_a_slip() {
        for text in ["~/data", "/data\r", "/data ", "\"/data\"", "s3:/backups", "S3://backups", ""]
        {
            assert!(check_directory(text.into()).is_err(), "{text}");
        }
        for text in ["./~/data", "/my data", "s3://backups/monday"] {
            assert_eq!(check_directory(text.into()).unwrap(), PathBuf::from(text));
        }
    }
}
