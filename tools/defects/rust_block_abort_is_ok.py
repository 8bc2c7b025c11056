"""A game sends a block under an ID after WATCH, on a connection of its own, as docs/clients.md says to. The watch
breaks, and the game does not get the reply. It resends the block by the Rust package's `run_block`, which must report
the abort. Instead that returns `Ok`, so the game takes the purchase for paid. In the control the watch holds.

P31, docs/reference/commands.md: "A resent block with an ID gets EXEC's first reply, whether or not its watches were
sent again". `run_block` "runs commands ... exactly once", and gives every other abort as an error.

Cause: shell/client/src/pipelines.rs reads EXEC's reply as a `Vec`, and the `redis` crate makes nil an empty one."""

from game_programs import result
from more_programs import rust
from rig import CONTROL, Cluster, judge, require

PROGRAM = """
use tallyport_client::{Client, redis};

fn main() {
    let mut client = Client::new(std::env::args().skip(1));
    let ending = client.run_block("{ann}order-1", redis::pipe().cmd("DECRBY").arg("wallet:{ann}").arg(30));
    println!("{:?}", format!("{ending:?}"));
}
"""


def check():
    with Cluster() as cluster:
        program, game, other = rust(cluster.root, PROGRAM), cluster.client(), cluster.client(1)
        other.insist("MSET", "wallet:{ann}", 100, "price", 30)
        game.insist("WATCH", "price")
        if not CONTROL:
            other.insist("SET", "price", 40)
        game.block([("TXID", "{ann}order-1"), ("DECRBY", "wallet:{ann}", 30)])
        told, coins = result(program, cluster.address(0)), int(other.insist("GET", "wallet:{ann}"))
        require(told.startswith("Ok") == (coins == 70), f"Ann has {coins} of her 100 coins, but run_block gave {told}")


judge(check)
