//! What the tests of a coordinator alone have in common.

use tallyport_coordinator::{self as coordinator, Coordinator};
use tallyport_model::{
    Address, Clock, Message, protocol::ToShard, records::Recipient, request::Answer,
};

/// A message, decoded, or an answer.
#[derive(Debug)]
#[allow(dead_code, reason = "each test looks at some of the fields")]
pub enum Effect {
    Send { to: Address, message: ToShard },
    Answer { answer: Answer },
}

/// Ends a turn, as a worker does.
pub fn effects_of(coordinator: &mut Coordinator, clock: &mut Clock) -> std::vec::IntoIter<Effect> {
    coordinator.send_reads(clock, |_| None);
    let sends = coordinator.outgoing().take_messages().into_iter().map(|sent| match sent {
        (Recipient::At(to), Message::Shard(message)) => Effect::Send { to, message },
        other => panic!("a coordinator sends {other:?}"),
    });
    let answers = coordinator.effects().filter_map(|effect| match effect {
        coordinator::Effect::Answer { answer, .. } => Some(Effect::Answer { answer }),
        _ => None,
    });
    sends.chain(answers).collect::<Vec<_>>().into_iter()
}
