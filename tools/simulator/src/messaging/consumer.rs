//! A consumer follows the feed of the publishers' keys, with a filter and a wait, through any node.

use std::collections::BTreeSet;

use tallyport_model::{coverage, history::Cursor};

use super::server::{Connection, Servers};
use crate::{
    promise::{Verdict, ensure},
    run::Run,
    statement::Reply,
};

#[derive(Default)]
pub struct Consumer {
    connection: Option<Connection>,
    cursor: Option<Cursor>,
    /// The first message that was sent after it had a cursor.
    first: usize,
    /// While it waits, the messages whose writes had been acknowledged when it asked.
    owed: Option<Vec<usize>>,
    seen: BTreeSet<usize>,
}

impl Consumer {
    /// `sent` messages have been sent so far, of which `written` are known to have been stored too.
    pub fn act(
        &mut self,
        (sent, written): (usize, impl Iterator<Item = usize>),
        servers: &mut Servers,
        run: &mut Run,
    ) -> Verdict {
        let Some(connection) = self.connection.as_mut().filter(|it| !it.is_closed()) else {
            (self.connection, self.owed) = (servers.connect(run), None);
            return Ok(());
        };
        if self.owed.is_none() && run.rng.chance(0.1) {
            let start = self.cursor.map_or("NOW".into(), |it| format!("AFTER {}", it.to_text()));
            let millis = run.rng.pick(&[10, 300]);
            connection.send(&format!("CHANGES {start} MATCH said:* BLOCK {millis}"));
            self.owed = Some(written.collect());
        }
        connection.take_replies().into_iter().try_for_each(|reply| self.hear(reply, sent))
    }

    fn hear(&mut self, reply: Reply, sent: usize) -> Verdict {
        ensure!(self.owed.is_some(), Answered, "nobody asked for {reply:?}");
        let owed = self.owed.take().unwrap_or_default();
        let Reply::Array(parts) = &reply else {
            // The checks of the feed's requests judge whether such an error was due.
            self.cursor.take_if(|_| !reply.is_transient() && reply.error_code() != Some("UNKNOWN"));
            return Ok(());
        };
        let [Reply::Bulk(next), Reply::Array(lines), Reply::Bulk(head)] = &parts[..] else {
            panic!("{reply:?} is no page")
        };
        let [next, head] = [next, head].map(|it| Cursor::parse(it).expect("it is a cursor"));
        if self.cursor.replace(next).is_none() {
            self.first = sent;
        }
        for line in lines {
            let Reply::Bulk(line) = line else { panic!("{line:?} is no line") };
            let line = String::from_utf8_lossy(line);
            coverage::reached("a waiting consumer is shown a transaction");
            ensure!(line.contains(r#""key":"said:"#), Answered, "the filter let {line} pass");
            if let Some(message) = message_in(&line) {
                ensure!(
                    self.seen.insert(message) || message < self.first,
                    OneOutcome,
                    "the feed repeated {line}"
                );
            }
        }
        let missed = owed.iter().find(|&it| *it >= self.first && !self.seen.contains(it));
        ensure!(
            next.after < head.after || missed.is_none(),
            Durable,
            "the feed lacks message {missed:?}"
        );
        Ok(())
    }
}

/// The message that a line of the feed stores. A block that flushes all keys passes the filter too, and
/// may put any number in some other key.
fn message_in(line: &str) -> Option<usize> {
    let change = line.split(r#""key":""#).skip(1).find(|it| it.starts_with("said:"))?;
    change.split_once(r#""after":""#)?.1.split_once('"')?.0.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_publishers_key_holds_a_message() {
        let other = r#"{"key":"flag:{1}","before":"190","after":"276"}"#;
        let flushed = r#"{"key":"said:{1}","before":"3","after":null}"#;
        let said = r#"{"key":"said:{1}","before":"3","after":"7"}"#;
        let message = |it: [&str; 2]| message_in(&format!(r#"{{"changes":[{}]}}"#, it.join(",")));
        assert_eq!([[other, flushed], [flushed, other]].map(message), [None; 2]);
        assert_eq!([[other, said], [said, other]].map(message), [Some(7); 2]);
    }
}
