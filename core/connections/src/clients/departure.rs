//! How a node that is cut off ends a connection to its cluster-mode port.
//!
//! A client that loses its connection sends again what was unanswered, and some send their whole pipeline.
//! So the node ends one only between pipelines, and answers all that it has read. The evidence for that is
//! a second in which nothing arrives. A client that waits for each reply is made to give it, since the last
//! byte of its reply is withheld meanwhile. A connection of many callers may never fall quiet. But such
//! clients send again only what was unanswered, which the node has not read, so any command will do as its last.
//! A connection that has written is taken for one only if [its library may be one](Session::may_multiplex).
//!
//! The connection then [lingers](super::linger), so that its client loses no reply.

use std::time::Duration;

use tallyport_redis::Session;

/// No pipeline pauses for this long between two commands, unless the network has failed it.
const QUIET: Duration = Duration::from_secs(1);
/// Nor does a quiet connection end before so many looks, which span a second, so a short cut ends none.
const GRACE_LOOKS: u8 = 5;

#[derive(Default)]
pub(super) struct Departure {
    looks: u8,
}

impl Departure {
    pub fn note_look(&mut self) {
        self.looks = self.looks.saturating_add(1);
    }

    /// Whether the node may stop reading here, when nothing has arrived for so long.
    pub fn may_end(&self, silence: Duration, session: &Session) -> bool {
        let is_quiet = silence >= QUIET && self.looks >= GRACE_LOOKS;
        let is_safe = session.may_be_cut_short() || session.may_multiplex();
        // mutant: departure_cuts_pipeline
        // mutant: departure_cuts_block
        session.can_be_left() && (is_quiet || session.is_shared() && is_safe)
    }

    /// How much of its output to keep from the client, so that it falls quiet. The silence may have begun
    /// before the node was cut off, so a reply that has taken long is not withheld besides.
    pub fn withheld_bytes(&self, silence: Duration, session: &Session) -> usize {
        let is_answered = !session.is_waiting() && !session.is_closing();
        usize::from(silence < QUIET && is_answered && session.can_be_left())
    }
}
