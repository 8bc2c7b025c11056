"""A Rust program gives `insist_on_all` a pipeline that is marked `atomic()`, which is how the `redis` crate writes
MULTI and EXEC. Its commands are harmless to repeat: they read 3,000 wallets for an audit, while one other client moves
coins between two of them. The package must send a block, or refuse the pipeline, as it refuses MULTI. Instead it
silently sends the bare commands, and audits see half of a payment. The control sends them by `run_block`.

P2: no read sees part of a transaction. P197: `insist` refuses what needs a connection's state.

Cause: `exchange` (shell/client/src/pipelines.rs) packs `cmd_iter()`, and nothing asks `is_transaction()`."""

import threading

from game_programs import result
from more_programs import rust
from rig import CONTROL, Cluster, judge, require

PROGRAM = """
use tallyport_client::{Client, Error, redis};

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let (mut client, mut audit) = (Client::new([&arguments[1]]), redis::pipe());
    audit.atomic();
    (0..3000).for_each(|player| _ = audit.get(format!("wallet:{player}")));
    let mut sums = Vec::new();
    for round in 0..30 {
        let replies = match arguments[2].as_str() {
            "block" => client.run_block(&format!("audit-{round}"), &audit).unwrap(),
            _ => match client.insist_on_all(&audit) {
                Err(Error::Refused(_)) => break,
                replies => replies.unwrap(),
            },
        };
        sums.push(replies.into_iter().map(|it| redis::from_redis_value::<i64>(it).unwrap()).sum::<i64>());
    }
    println!("{sums:?}");
}
"""


def pay(client, done):
    while not done.wait(0.002):
        client.block([("DECR", "wallet:0"), ("INCR", "wallet:2999")])


def check():
    with Cluster() as cluster:
        program, done = rust(cluster.root, PROGRAM), threading.Event()
        cluster.client().insist("MSET", *[word for n in range(3000) for word in (f"wallet:{n}", 0)])
        threading.Thread(target=pay, args=(cluster.client(1), done), daemon=True).start()
        sums = result(program, cluster.address(0), "block" if CONTROL else "atomic")
        done.set()
        wrong = [total for total in sums if total]
        require(not wrong, f"the wallets always sum to 0, but {len(wrong)} of 30 atomic audits found {wrong[:4]}")


judge(check)
