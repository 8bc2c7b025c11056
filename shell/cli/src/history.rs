//! `tallyport history` and `tallyport changes`, which page through the commands `HISTORY` and `CHANGES`.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    io::{self, BufWriter, Write},
    os::unix::ffi::OsStrExt,
    sync::mpsc::{SyncSender, sync_channel},
    thread::{self, JoinHandle, sleep},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use serde_json::Value;
use tallyport_client::{
    Client, Error,
    redis::{self, Cmd, FromRedisValue},
};

use crate::{
    options::{Host, Hosts},
    values,
};

/// The least and the most time from one look for the head to the next, for a consumer that has caught up.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// Between those bounds, it is as long as so many looks take.
const LOOKS_PER_PAUSE: u32 = 10;
/// How many transactions of a key's history one request asks for.
const KEY_PAGE: usize = 100;

#[derive(clap::Subcommand)]
pub enum HistoryCommand {
    /// Record every committed transaction from now on, or change how long the records are kept
    Enable {
        /// How long to keep them, such as 30d or 12h
        #[arg(long, value_name = "PERIOD", value_parser = period)]
        retain: u32,
        #[command(flatten)]
        host: Host,
    },
    /// Stop recording, and delete all that has been recorded
    Disable(Host),
    /// Say whether history is on, and how far back it goes
    Status(Host),
    /// List the transactions that changed a key, newest first
    Key(KeyArgs),
}

#[derive(clap::Args)]
pub struct KeyArgs {
    /// The key
    key: OsString,
    /// Print one JSON object for each transaction
    #[arg(long)]
    json: bool,
    /// Stop after this many transactions
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
    #[command(flatten)]
    host: Hosts,
}

#[derive(clap::Args)]
pub struct ChangesArgs {
    /// Start at this time, such as 2027-01-01T10:00:00Z [default: the oldest that is kept]
    #[arg(long, value_name = "TIME", conflicts_with = "after")]
    since: Option<String>,
    /// Start just after the transaction that has this cursor
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// Go on printing transactions as they commit
    #[arg(long)]
    follow: bool,
    /// Print only the Ith of N shares of the feed, counted from 0 or from 1
    #[arg(long, value_name = "I/N", value_parser = part)]
    part: Option<(u16, u16)>,
    /// Print only the transactions that changed a key like this, such as 'wallet:*'; may be repeated
    #[arg(long = "match", value_name = "PATTERN")]
    patterns: Vec<OsString>,
    #[command(flatten)]
    host: Hosts,
}

fn period(text: &str) -> Result<u32> {
    let seconds = values::duration(text)?.as_secs().try_into().ok();
    seconds.filter(|&seconds| seconds > 0).context("write a second or more, such as 30d or 12h")
}

pub fn part(text: &str) -> Result<(u16, u16), &'static str> {
    let numbers = |(index, count): (&str, &str)| index.parse().ok().zip(count.parse().ok());
    let part = text.split_once('/').and_then(numbers);
    part.filter(|&(index, count)| index <= count && count > 0).ok_or("write it as I/N, such as 2/4")
}

pub fn history(command: HistoryCommand) -> Result<()> {
    match command {
        HistoryCommand::Enable { retain, host } => {
            ask::<()>(&mut host.client()?, redis::cmd("HISTORY").arg("ENABLE").arg(retain))?;
            print_status(&host)
        }
        HistoryCommand::Disable(host) => {
            ask::<()>(&mut host.client()?, redis::cmd("HISTORY").arg("DISABLE"))?;
            print_status(&host)
        }
        HistoryCommand::Status(host) => print_status(&host),
        HistoryCommand::Key(args) => ignore_closed_output(print_key(args)),
    }
}

fn print_status(host: &Host) -> Result<()> {
    let status: BTreeMap<String, Option<String>> =
        ask(&mut host.client()?, redis::cmd("HISTORY").arg("STATUS"))?;
    let field = |name: &str| status.get(name).and_then(Option::as_deref).unwrap_or_default();
    let period = humantime::format_duration(Duration::from_secs(field("retain_seconds").parse()?));
    match field("state") {
        "on" => {
            println!("history is on, is kept for {period}, and is whole since {}", field("since"))
        }
        "interrupted" => println!("the feed stopped when a shard was recovered; enable it again"),
        state => println!("history is {state}"),
    }
    Ok(())
}

fn print_key(KeyArgs { key, json, limit, host }: KeyArgs) -> Result<()> {
    let (mut client, mut output) = (host.follow()?.client(), BufWriter::new(io::stdout().lock()));
    let (mut cursor, mut left) = (None::<String>, limit.unwrap_or(usize::MAX));
    while left > 0 {
        let mut command = redis::cmd("HISTORY");
        command.arg("KEY").arg(key.as_bytes()).arg("COUNT").arg(left.min(KEY_PAGE));
        let lines: Vec<String>;
        (cursor, lines) = ask(&mut client, command.arg(cursor.map(|it| ("BEFORE", it))))?;
        left = if cursor.is_some() { left.saturating_sub(lines.len()) } else { 0 };
        for line in lines {
            writeln!(output, "{}", if json { line } else { describe(&line)? })?;
        }
        output.flush()?;
    }
    Ok(())
}

/// A transaction as a person would read it, with a line for each change.
fn describe(line: &str) -> Result<String> {
    let transaction: Value = serde_json::from_str(line).context("use the node's release")?;
    let show = |value: &Value| match value {
        Value::Null => "(nothing)".to_owned(),
        Value::String(text) => text.escape_debug().to_string(),
        other if other["omitted"] == true => "(not kept)".to_owned(),
        other => other.to_string(),
    };
    let id = if transaction["id"].is_null() { "(no ID)".into() } else { show(&transaction["id"]) };
    let mut text = format!("{}  {id}", show(&transaction["time"]));
    let list = |name: &str| transaction[name].as_array().into_iter().flatten();
    let edit = |it: &Value| format!("{} -> {}", show(&it["before"]), show(&it["after"]));
    for change in list("changes") {
        let field = change.get("field").map(|it| format!(" {}", show(it))).unwrap_or_default();
        let edit = change.get("add").map_or_else(|| edit(change), |it| format!("add {}", show(it)));
        text += &format!("\n    {}{field}: {edit}", show(&change["key"]));
    }
    for expiry in list("expiries") {
        text += &format!("\n    {} expires: {}", show(&expiry["key"]), edit(expiry));
    }
    if transaction["redacted"] == true {
        text += "\n    and keys that this user may not read";
    }
    Ok(text)
}

pub fn changes(args: ChangesArgs) -> Result<()> {
    ignore_closed_output(print_changes(args))
}

fn print_changes(
    ChangesArgs { since, after, follow, part, patterns, host }: ChangesArgs,
) -> Result<()> {
    // A node merges the feed for its own consumers, so the parts begin at different ones.
    let members = host.follow()?;
    let mut client = members.client_at(host.nth(part.map_or(0, |(index, _)| index.into())));
    let mut start = after.map(|it| ("AFTER", it)).or(since.map(|it| ("SINCE", it)));
    let (mut end, mut has_begun, mut pause) = (None, false, POLL_INTERVAL);
    let output = Output::new();
    loop {
        let mut command = redis::cmd("CHANGES");
        command.arg(&start).arg(part.map(|(index, count)| ("PART", index, count)));
        command.arg(Vec::from_iter(patterns.iter().map(|it| ("MATCH", it.as_bytes()))));
        command.arg(end.as_ref().map(|_| "NOHEAD"));
        let asked_at = Instant::now();
        let (next, lines, head): (String, Vec<String>, Option<String>) =
            match client.insist(&command) {
                // A follower that has begun waits out any outage, since it would only resume here.
                Err(error @ (Error::Unreachable { .. } | Error::Unsettled { .. }))
                    if follow && has_begun =>
                {
                    eprintln!("... the feed is not available ({error}); still trying");
                    continue;
                }
                Err(error) => return output.finish().and(Err(add_advice(error))),
                Ok(reply) => reply,
            };
        if !output.write(lines) {
            return output.finish();
        }
        if head.is_some() {
            // To find the head, the node asks every shard. The more there are, the less often that is done.
            pause = (asked_at.elapsed() * LOOKS_PER_PAUSE).clamp(POLL_INTERVAL, LONGEST_PAUSE);
            end = head.map(|head| (head, asked_at));
        }

        // Cursors sort by position. Under load the feed never reaches the head of the same reply.
        if let Some((_, looked_at)) = end.take_if(|(head, _)| next >= *head) {
            if !follow {
                return output.finish();
            }
            sleep(pause.saturating_sub(looked_at.elapsed()));
        } else if start.as_ref().is_some_and(|(_, cursor)| *cursor == next) {
            sleep(POLL_INTERVAL);
        }
        (start, has_begun) = (Some(("AFTER", next)), true);
    }
}

/// Writes one page to standard output while the next is fetched.
struct Output(SyncSender<Vec<String>>, JoinHandle<io::Result<()>>);

impl Output {
    fn new() -> Output {
        let (sender, pages) = sync_channel::<Vec<String>>(0);
        let write = move || {
            let mut output = io::stdout().lock();
            for lines in pages {
                // Each write ends with a line, so a consumer that is killed seldom leaves half of one.
                let text = lines.iter().flat_map(|it| [it, "\n"]).collect::<String>();
                output.write_all(text.as_bytes())?;
                output.flush()?;
            }
            Ok(())
        };
        Output(sender, thread::spawn(write))
    }

    /// Returns whether it can go on.
    fn write(&self, lines: Vec<String>) -> bool {
        self.0.send(lines).is_ok()
    }

    fn finish(self) -> Result<()> {
        drop(self.0);
        Ok(self.1.join().expect("it does not panic")?)
    }
}

fn ask<T: FromRedisValue>(client: &mut Client, command: &Cmd) -> Result<T> {
    client.insist(command).map_err(add_advice)
}

fn add_advice(error: Error) -> anyhow::Error {
    match error {
        error if error.is_lockout() => {
            anyhow!("{error}; give a --user who may, and its password by --password-file")
        }
        Error::Refused(line) => anyhow!(line),
        error => anyhow!("{error}; see `tallyport status`"),
    }
}

/// A reader such as `head` may have all that it wants.
pub fn ignore_closed_output(result: Result<()>) -> Result<()> {
    let is_closed = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    result.or_else(
        |error| if error.downcast_ref().is_some_and(is_closed) { Ok(()) } else { Err(error) },
    )
}
