//! The requests of the `peak` workload, reduced to the keys that they name.

use tallyport_model::{
    Blob,
    request::{IdempotencyKey, Request},
    step::{Op, Test},
};

use crate::{
    rng::SeededRng,
    steps::{add, answered, guard},
};

/// Wallets start at zero and are never loaded, so every guard allows this much debt.
const CREDIT: i64 = 1 << 40;

pub fn wallet(player: u64) -> Blob {
    format!("wallet:{{{player}}}").as_str().into()
}

/// The first player pays each of the others. The ID has the first player's hash tag.
pub fn trade(players: &[u64], rng: &mut SeededRng) -> Request {
    let payer = wallet(players[0]);
    let mut steps = vec![guard(&payer, None, Test::AtLeast(-CREDIT)), add(&payer, None, -1)];
    steps.extend(players[1..].iter().map(|&player| add(&wallet(player), None, 1)));
    let id = format!("{{{}}}order-{:x}", players[0], rng.bits()).as_str().into();
    let idempotency_key = IdempotencyKey { id, fingerprint: rng.bits(), memo: Blob::default() };
    Request::Write { steps: steps.into(), idempotency_key: Some(idempotency_key) }
}

pub fn read(players: &[u64]) -> Request {
    let get = |&player: &u64| answered(&wallet(player), Op::Get { field: None });
    Request::Read(players.iter().map(get).collect())
}

/// The key by which a cluster client chooses a node.
pub fn routing_key(request: &Request) -> &[u8] {
    match request {
        Request::Read(steps) | Request::Write { steps, .. } => {
            steps.first().expect("it has a step").key()
        }
        _ => unreachable!("only reads and trades are measured"),
    }
}
