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
//! client connects again. That is done only if its client [would repeat nothing](Session::may_be_cut_short).
//! Any other is refused for as long as it takes, with an error that says what to do.

use std::time::Duration;

use tallyport_redis::{
    Session,
    limits::{BUFFER_BYTES, MAX_IN_FLIGHT_BYTES},
};

use crate::{Inflow, Stream, wire::Wire};

/// How often a socket that has a backlog is looked at, to see whether it is still empty.
pub(super) const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// So many looks span a second. They are counted, and not timed, since the node may stand still again.
const QUIET_LOOKS: u8 = 5;
/// All replies may be withheld for so many looks after a standstill, which leaves them in time.
const WITHHOLDING_LOOKS: u8 = 8;
/// A connection has so many in which to fall quiet, which is nine seconds, before it may be ended.
const PATIENT_LOOKS: u8 = 36;
/// Input that has filled its link is taken to do so for up to so many looks more.
const FULL_LOOKS: u8 = 8;
/// No kernels hold so many replies, so a client that has taken them reads while it sends.
const UNREAD_REPLY_BYTES: u64 = 64 << 20;

/// An *arrival* is what is read between two moments at which the socket is empty.
#[derive(Default)]
pub(super) struct Backlog {
    /// How many bytes the socket had received when the present arrival began.
    received: u64,
    /// Whether that arrival is what gathered during the standstill, with no backlog before it.
    is_first: bool,
    looks: u8,
    quiet_looks: u8,
    /// It rises at each look that finds a command half received, as on a full link, and falls at any other.
    full_looks: u8,
    bytes_out: u64,
    /// Whether the last look found replies that its client had no room for, as when it reads none until it has sent all.
    has_untaken_replies: bool,
}

impl Backlog {
    /// `received` is the socket's count from before the standstill.
    pub fn new(received: u64, is_first: bool) -> Backlog {
        Backlog { received, is_first, ..Backlog::default() }
    }

    /// Takes a look at the connection.
    pub fn note_look(&mut self, wire: &mut Wire<impl Stream>, session: &Session) {
        self.count_look(
            wire.socket.received(),
            wire.has_spooled_input() || wire.socket.has_input(),
        );
        let socket = &mut wire.socket;
        self.has_untaken_replies = socket.has_unsent_output();
        self.full_looks = match session.is_within_command() || socket.inflow().is_within_record {
            true => FULL_LOOKS.min(self.full_looks + 1),
            false => self.full_looks.saturating_sub(1),
        };
    }

    /// The socket has received so many bytes in all.
    fn count_look(&mut self, received: u64, has_input: bool) {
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

    pub fn note_written(&mut self, bytes: usize) {
        self.bytes_out += bytes as u64;
    }

    /// Whether its client is being refused, has had its time to fall quiet, and can safely be made to connect again.
    pub fn is_endless(&self, session: &Session) -> bool {
        let is_like_one_pipeline = self.full_looks > 0 && self.bytes_out <= UNREAD_REPLY_BYTES;
        // mutant: backlog_is_never_endless
        self.looks >= PATIENT_LOOKS
            && session.has_refused_stale_input()
            // mutant: backlog_cuts_pipeline
            && (session.may_be_cut_short() || session.repeats_only_values() && !is_like_one_pipeline)
            && !self.has_untaken_replies
            // Such a library would send the rest of a backlog on its next connection, where it passes for new.
            && !(session.resends_only_unanswered() && self.full_looks > 0)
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
            self.quiet_looks = 0;
        }
        if is_first {
            // A sender may stop short of the window's end, and may take half a window for its segment.
            return bytes == 0 || bytes < inflow().window / 4;
        }
        // mutant: backlog_in_full_segments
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
        (0..100).for_each(|_| backlog.count_look(100_000, false));
        assert!(!backlog.has_ended(100_000, &session, inflow));
        assert!(backlog.has_ended(100_000, &session, || INFLOW));
    }

    #[test]
    fn silence_in_the_middle_of_a_command_is_a_lost_segment() {
        for (input, is_over) in [("PING\r\n", true), ("PING\r\nPI", false)] {
            let (mut backlog, mut session) = (Backlog::new(0, false), Session::new(1));
            session.receive(input.as_bytes(), Instant(0));
            session.poll(Instant(0));
            (0..100).for_each(|_| backlog.count_look(0, false));
            assert_eq!(backlog.has_ended(0, &session, || INFLOW), is_over);
        }
    }
}
