//! Bad input, fed to a live one-node cluster: from clients, from peers and from its own disk.
//!
//! Nothing here may cause a panic, an endless turn or a large allocation. Answers are not judged,
//! since a peer that lies can make them wrong. A test feeds [`fuzz`] random inputs, and `fuzz/`
//! lets libFuzzer steer them.

mod forge;
mod node;

use tallyport_model::{
    Address, Blob, Endpoint, Envelope, GroupId, Message, NodeId, codec,
    disk::{Applied, Entry, ReplicaRecord},
    frame::{Frame, Stamp},
    request::Request,
    rows::{Changes, Row},
};

use self::{
    forge::Choices,
    node::{HERE, Node, SHARDS},
};
use crate::rng::millis;

const OPERANDS: &str = "a b c h a b c h 0 1 -1 2 100 9223372036854775807 -9223372036854775808 1.5 \
                        * NX XX GET EX PX MATCH COUNT";
/// In a clause, `?` stands for any operand.
const CLAUSES: [&str; 10] = [
    "IF ? GE ?",
    "IF ? EXISTS",
    "HIF ? ? EQ ?",
    "ADD ? ?",
    "HADD ? ? ?",
    "SET ? ?",
    "HSET ? ? ?",
    "DEL ?",
    "HDEL ? ?",
    "GET ?",
];

/// Runs the case that these bytes encode. The first of them says who misbehaves.
pub fn fuzz(input: &[u8]) {
    let (choices, node) = (&mut Choices(input), &mut Node::formed());
    let mischief =
        choices.pick(&[client, forge_for_shards, forge_anything, spoil_disk, spoil_frame]);
    while !choices.0.is_empty() {
        match choices.below(8) {
            0 => node.pass(millis(choices.pick(&[0, 1, 1, 30, 400, 3500]))),
            1 | 2 => client(node, choices),
            _ => mischief(node, choices),
        }
    }
    node.pass(millis(3500));
}

fn client(node: &mut Node, choices: &mut Choices) {
    let operands: Vec<_> = OPERANDS.split(' ').collect();
    let pattern = match choices.below(16) {
        0 => return node.hear(choices.below(3), choices.bytes(40)),
        1 => choices.pick(&["MULTI", "MULTI\r\nTXID ?", "EXEC", "EXEC", "WATCH ?"]).into(),
        2..8 => {
            let clauses: Vec<_> = (0..=choices.below(4)).map(|_| choices.pick(&CLAUSES)).collect();
            format!("TXN id{} {}", choices.below(256), clauses.join(" "))
        }
        _ => choices.pick(&node.commands) + &" ?".repeat(choices.below(5)),
    };
    let fill = |piece: &str| piece.replace('?', choices.pick(&operands));
    let line: String = pattern.split_inclusive('?').map(fill).collect();
    node.hear(choices.below(3), format!("{line}\r\n").as_bytes());
}

/// A message of the commit protocol, for any shard, the right one or not.
fn forge_for_shards(node: &mut Node, choices: &mut Choices) {
    let mut shard = || Endpoint::Group(GroupId(choices.below(SHARDS.into()) as u16));
    let (one, other, desk) = (shard(), shard(), Endpoint::Coordinator(0));
    let specimens = &node.specimens;
    let (from, to, message) = match choices.below(8) {
        0 => {
            let Some((steps, idempotency_key)) = specimens.forge(choices) else { return };
            return node.request(Request::Write { steps, idempotency_key });
        }
        1 | 2 => (one, desk, specimens.forge(choices).map(Message::Coordinator)),
        _ => (choices.pick(&[desk, other]), one, specimens.forge(choices).map(Message::Shard)),
    };
    deliver(node, choices, from, to, message);
}

fn forge_anything(node: &mut Node, choices: &mut Choices) {
    let group = Endpoint::Group(choices.pick(&[GroupId(0), GroupId(1), GroupId::MAP]));
    let (place, message) = match choices.below(10) {
        0 => return spoil_frame(node, choices),
        1 => {
            let Some((from, to, message)) = node.specimens.forge(choices) else { return };
            let Some((clock, wall, pressure, users_edition, history, shards)) =
                node.specimens.forge(choices)
            else {
                return;
            };
            let [own, heard] = (wall as u16).to_le_bytes().map(tallyport_model::Debt);
            let debts = tallyport_model::frame::Debts { own, heard };
            let stamp = Stamp { clock, wall, pressure, users_edition, history, shards, debts };
            return node.deliver(Envelope { from, to, stamp, message }.to_frame());
        }
        2..4 => (group, node.specimens.forge(choices).map(Message::Replication)),
        8 => (group, node.specimens.forge(choices).map(Message::LeaderTransfer)),
        _ => (Endpoint::Agent, node.specimens.forge(choices).map(Message::Placement)),
    };
    deliver(node, choices, place, place, message);
}

fn deliver(
    node: &mut Node,
    choices: &mut Choices,
    from: Endpoint,
    to: Endpoint,
    it: Option<Message>,
) {
    let from = Address { node: choices.pick(&[HERE, NodeId(2)]), endpoint: from };
    if let (Some(clock), Some(message)) = (node.specimens.forge(choices), it) {
        node.deliver(
            Envelope::new(from, Address { node: HERE, endpoint: to }, clock, message).to_frame(),
        );
    }
}

/// Garbles a real frame, as if the checksums had missed it.
fn spoil_frame(node: &mut Node, choices: &mut Choices) {
    let mut bytes = node.last_frame.clone();
    for _ in 0..=choices.below(3) {
        let at = (choices.below(256) << 8 | choices.below(256)) % bytes.len();
        bytes[at] = choices.pick(&[0, 1, 2, 0x40, 0x7f, 0xff, bytes[at].wrapping_add(1)]);
    }
    Frame::from_bytes(bytes).into_iter().for_each(|frame| node.deliver(frame));
}

/// Restarts the node with a row or its record garbled, as if the checksums had missed it.
fn spoil_disk(node: &mut Node, choices: &mut Choices) {
    let garbage = choices.bytes(60);
    Changes::decode(garbage).for_each(drop);
    _ = codec::decode::<(ReplicaRecord, Applied, Entry)>(garbage);

    node.crash();
    let group = choices.pick(&[GroupId(0), GroupId(1), GroupId(2), GroupId::MAP]);
    let rows = node.disk.rows(group).map(|it| it.chunk(None, usize::MAX).0).unwrap_or_default();
    let contents = &mut node.disk.contents;
    if let Some(Row { name, value }) = rows.get(choices.below(rows.len() + 1)) {
        let value = Blob::new(&garble(value, choices));
        contents.overwrite(group, vec![Row { name: name.clone(), value }]);
    } else if let Some(record) = contents.node_record() {
        *record = garble(record, choices).into();
    }
    node.start();
}

fn garble(bytes: &[u8], choices: &mut Choices) -> Vec<u8> {
    let start = choices.below(bytes.len() + 1);
    let end = bytes.len().min(start + choices.pick(&[0, 1, 1, 1, 1000]));
    let middle = choices.pick(&[&[][..], &[0], &[1], &[0x7f], &[0xff; 9], bytes]);
    [&bytes[..start], middle, &bytes[end..]].concat()
}
