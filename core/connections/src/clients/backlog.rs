//! Whether a connection's input may still be what its client sent while the node stood still.
//!
//! A socket holds one window. Any amount more may have waited behind that, in the client's kernel, and
//! may take any time to arrive. So no count of bytes or of seconds ends a backlog. It ends only on
//! evidence that the client's kernel has had nothing left to send, of which there are two kinds.
//!
//! - All that had gathered in the socket was far less than its window, so nothing was held back.
//! - The input ends with a whole command, and the socket has stayed empty for a second. A client whose
//!   callers wait for their replies is made to show this, since those are withheld meanwhile.
//!
//! How the input is cut up is no evidence, since a proxy may hand on a backlog one command at a time.
//!
//! A connection that gives no evidence would be refused for ever, so it is [ended](Backlog::is_endless), and its
//! client connects again. But a client that is sending one long pipeline might then repeat all of it, with the
//! writes that were made. So a connection is ended only if it does not look like that. A pipeline ends by itself.

use std::time::Duration;

use tallyport_redis::{
    Session,
    limits::{BUFFER_BYTES, MAX_IN_FLIGHT_BYTES},
};

use crate::Inflow;

/// How often a socket that has a backlog is looked at, to see whether it is still empty.
pub(super) const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// So many looks span a second. They are counted, and not timed, since the node may stand still again.
const QUIET_LOOKS: u8 = 5;
/// All replies may be withheld for so many looks after a standstill, which leaves them in time.
const WITHHOLDING_LOOKS: u8 = 8;
/// A connection has so many in which to fall quiet, which is nine seconds, before it may be ended.
const PATIENT_LOOKS: u8 = 36;
/// One pipeline does not stop for so long between two commands, so many times.
const PAUSE: Duration = Duration::from_millis(250);
const PAUSES_OF_CALLERS: u8 = 8;
/// Nor does it *stop* every few commands, which is to leave the socket empty at the end of one. Each stop earns
/// a credit of so many commands, each command spends one, and callers are those who have saved enough.
const COMMANDS_PER_STOP: u64 = 32;
const CREDIT_OF_CALLERS: u64 = 16 * COMMANDS_PER_STOP;
/// Several commands of more bytes than this earn nothing. They may be one buffer of a pipeline, which a proxy
/// that ends TLS hands on whole.
const CLIENT_BUFFER_BYTES: u64 = 4 << 10;
/// No kernels hold so many replies, so a client that has taken them reads while it sends.
const UNREAD_REPLY_BYTES: u64 = 64 << 20;
/// No pipeline that is sent before any of its replies is read may be longer than this.
const PIPELINE_BYTES: u64 = 1 << 30;

/// An *arrival* is what is read between two moments at which the socket is empty.
#[derive(Default)]
pub(super) struct Backlog {
    /// How many bytes the socket had received when the present arrival began.
    received: u64,
    /// Whether that arrival is what gathered during the standstill, with no backlog before it.
    is_first: bool,
    looks: u8,
    quiet_looks: u8,
    /// Whether the last arrival ended with a whole command.
    was_whole: bool,
    /// The signs that its client is not sending one long pipeline.
    pauses: u8,
    credit: u64,
    commands_since_stop: u64,
    bytes_at_stop: u64,
    bytes_in: u64,
    bytes_out: u64,
    /// Whether the last look found replies that its client had no room for, as when it reads none until it has sent all.
    has_untaken_replies: bool,
}

impl Backlog {
    /// `received` is the socket's count from before the standstill.
    pub fn new(received: u64, is_first: bool) -> Backlog {
        Backlog { received, is_first, ..Backlog::default() }
    }

    /// Takes a look at the socket, which has received so many bytes in all.
    pub fn note_look(&mut self, received: u64, has_input: bool, has_untaken_replies: bool) {
        self.has_untaken_replies = has_untaken_replies;
        self.looks = self.looks.saturating_add(1);
        let is_quiet = received == self.received && !has_input;
        self.quiet_looks = if is_quiet { self.quiet_looks.saturating_add(1) } else { 0 };
    }

    /// How much output may gather. Many callers fall quiet only if all their replies can be withheld.
    pub fn output_limit(&self, session: &Session, spare: usize) -> usize {
        let is_withholding = session.has_refused_stale_input() && self.looks < WITHHOLDING_LOOKS;
        if is_withholding { spare.clamp(BUFFER_BYTES, MAX_IN_FLIGHT_BYTES) } else { BUFFER_BYTES }
    }

    /// How much of its output to keep from a client that is being refused, so that it falls quiet. At
    /// first that is all. Later it is the last byte, which delays nothing if the client goes on sending.
    pub fn withheld_bytes(&self, session: &Session, output_limit: usize) -> usize {
        let bytes = session.output().len();
        // A session that is closing is read no more, so its socket may never be found empty.
        if !session.has_refused_stale_input() || session.is_closing() {
            0
        } else if self.looks < WITHHOLDING_LOOKS && bytes < output_limit {
            bytes
        } else {
            usize::from(session.is_between_commands() && !session.is_waiting())
        }
    }

    /// Input has come after so long a time without any.
    pub fn note_silence(&mut self, silence: Duration, session: &Session) {
        let is_pause = silence >= PAUSE && self.was_whole && session.is_between_commands();
        self.pauses = self.pauses.saturating_add(is_pause.into());
    }

    pub fn note_commands(&mut self, count: u64) {
        self.credit = self.credit.saturating_sub(count);
        self.commands_since_stop += count;
    }

    pub fn note_written(&mut self, bytes: usize) {
        self.bytes_out += bytes as u64;
    }

    /// Whether its client is being refused, has had its time to fall quiet, and is not sending one long pipeline.
    pub fn is_endless(&self, session: &Session) -> bool {
        let is_fitful = self.pauses >= PAUSES_OF_CALLERS || self.credit >= CREDIT_OF_CALLERS;
        self.looks >= PATIENT_LOOKS
            && session.has_refused_stale_input()
            && (is_fitful && !self.has_untaken_replies
                || self.bytes_out > UNREAD_REPLY_BYTES
                || self.bytes_in > PIPELINE_BYTES)
    }

    fn note_arrival(&mut self, bytes: u64, is_whole: bool) {
        (self.quiet_looks, self.bytes_in) = (0, self.bytes_in + bytes);
        self.was_whole = is_whole;
        if is_whole {
            let bytes = self.bytes_in - std::mem::replace(&mut self.bytes_at_stop, self.bytes_in);
            if std::mem::take(&mut self.commands_since_stop) <= 1 || bytes <= CLIENT_BUFFER_BYTES {
                self.credit += COMMANDS_PER_STOP;
            }
        }
    }

    /// Says whether the backlog has ended. The socket is empty, and has received so many bytes in all.
    pub fn has_ended(
        &mut self,
        received: u64,
        session: &Session,
        mut inflow: impl FnMut() -> Inflow,
    ) -> bool {
        let bytes = received - std::mem::replace(&mut self.received, received);
        let is_first = std::mem::take(&mut self.is_first);
        if bytes > 0 {
            self.note_arrival(bytes, session.is_between_commands() && !inflow().is_within_record);
        }
        if is_first {
            // A sender may stop short of the window's end, and may take half a window for its segment.
            return bytes == 0 || bytes < inflow().window / 4;
        }
        self.quiet_looks >= QUIET_LOOKS
            && session.is_between_commands()
            && !inflow().is_within_record
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::Instant;

    use super::*;

    const INFLOW: Inflow = Inflow { window: 64_000, is_within_record: false };

    /// Commands of so many bytes each.
    fn commands(bytes: usize, count: usize) -> Vec<u8> {
        format!("SET k {}\r\n", "v".repeat(bytes - 8)).repeat(count).into_bytes()
    }

    /// After which of these arrivals, counted from 1, a backlog ends.
    fn end<'a>(is_first: bool, arrivals: impl IntoIterator<Item = &'a [u8]>) -> Option<usize> {
        let (mut backlog, mut session) = (Backlog::new(0, is_first), Session::new(1));
        let mut received = 0;
        let place = arrivals.into_iter().position(|bytes| {
            session.receive(bytes, Instant(0));
            session.mark_input_stale(Instant(0));
            while session.needs_poll() {
                assert_eq!(session.poll(Instant(0)), None);
                session.written(session.output().len());
            }
            received += bytes.len() as u64;
            backlog.has_ended(received, &session, || INFLOW)
        });
        place.map(|place| place + 1)
    }

    #[test]
    fn what_gathered_ends_a_backlog_only_if_it_left_the_window_open() {
        assert_eq!(end(true, [&[][..]]), Some(1));
        assert_eq!(end(true, [&commands(100, 150)[..]]), Some(1));
        assert_eq!(end(true, [&commands(100, 300)[..], &commands(100, 1), &[]]), None);
    }

    #[test]
    fn no_amount_of_input_ends_a_backlog_that_tcp_has_cut() {
        // Each segment, or each window, may even happen to end with a command.
        for (command, arrival, total) in
            [(1000, 65_536, 20 << 20), (140, 1400, 1 << 20), (128, 32_768, 1 << 20)]
        {
            let input = commands(command, total / command);
            assert_eq!(end(false, input.chunks(arrival)), None, "{command} and {arrival}");
        }
        // Nor do the short segments add up that end with a command now and then.
        assert_eq!(end(false, commands(130, 10_000).chunks(1000)), None);
    }

    #[test]
    fn nor_does_a_proxy_that_hands_it_on_in_whole_commands() {
        for bytes in [30, 2000, 20_036] {
            let command = commands(bytes, 1);
            assert_eq!(end(false, command.chunks(1400).cycle().take(1000)), None, "{bytes}");
        }
    }

    #[test]
    fn input_that_ends_within_a_record_does_not_end_with_a_command() {
        let (mut backlog, session) = (Backlog::new(0, false), Session::new(1));
        let inflow = || Inflow { is_within_record: true, ..INFLOW };
        assert!(!(1..=100).any(|arrivals| backlog.has_ended(arrivals * 1000, &session, inflow)));
        (0..100).for_each(|_| backlog.note_look(100_000, false, false));
        assert!(!backlog.has_ended(100_000, &session, inflow));
        assert!(backlog.has_ended(100_000, &session, || INFLOW));
    }

    #[test]
    fn nor_is_it_a_sign_of_many_callers() {
        for is_within_record in [true, false] {
            let (mut backlog, mut session) = (Backlog::new(0, false), Session::new(1));
            session.receive(&commands(100, 1), Instant(0));
            session.mark_input_stale(Instant(0));
            assert_eq!(session.poll(Instant(0)), None);
            for received in (1..=100).map(|segments| segments * 1400) {
                backlog.note_look(received, true, false);
                backlog.note_silence(PAUSE, &session);
                backlog.has_ended(received, &session, || Inflow { is_within_record, ..INFLOW });
            }
            assert_eq!(backlog.is_endless(&session), !is_within_record);
        }
    }

    #[test]
    fn silence_in_the_middle_of_a_command_is_a_lost_segment() {
        for (input, is_over) in [("PING\r\n", true), ("PING\r\nPI", false)] {
            let (mut backlog, mut session) = (Backlog::new(0, false), Session::new(1));
            session.receive(input.as_bytes(), Instant(0));
            session.poll(Instant(0));
            (0..100).for_each(|_| backlog.note_look(0, false, false));
            assert_eq!(backlog.has_ended(0, &session, || INFLOW), is_over);
        }
    }
}
