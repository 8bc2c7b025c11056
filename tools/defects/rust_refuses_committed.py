"""A purchase's script takes the coins, tries to count the sale under `redis.pcall`, and returns both results. The count
fails, which the script has allowed for, so the purchase commits with an error among its values. The Rust package must
say that it committed. Instead the call itself, `outcome` and `peek` all give `Error::Refused`, for ever, so a game
that tries again under a new ID charges twice. In the control the count succeeds.

P4: "Asking by its ID returns that outcome". P58. `Refused` is "the server's final error line", and the variant "says
whether the request may have taken effect" (shell/client/src/client.rs).

Cause: `insist` and `call` use `Cmd::query`, which turns an error at any depth of a reply into the whole reply's error.
`run_block` reads the reply itself, and is right. Lettuce's `dispatch` throws for such a commit too."""

from game_programs import result
from more_programs import rust
from rig import CONTROL, Cluster, SetUpFailed, judge, require

PROGRAM = """
use tallyport_client::{Client, Error, Outcome, redis};

const BUY: &str = "return {redis.call('DECRBY', KEYS[1], 30), redis.pcall('INCR', KEYS[2])}";

fn main() {
    let mut client = Client::new(std::env::args().skip(1));
    let mut buy = redis::cmd("TXN");
    buy.arg(("{ann}order-1", "EVAL", BUY, 2, "wallet:{ann}", "sales:{ann}", 0));
    let show = |it: Result<Outcome, Error>| match it {
        Ok(Outcome::Committed(_)) => "committed".to_owned(),
        other => format!("{other:?}").chars().take(22).collect(),
    };
    let ran = show(client.insist(&buy));
    let asked = show(client.outcome("{ann}order-1"));
    let peeked = show(client.peek("{ann}order-1").map(Option::unwrap));
    println!("{:?}", [ran, asked, peeked]);
}
"""


def check():
    with Cluster() as cluster:
        program, client = rust(cluster.root, PROGRAM), cluster.client()
        client.insist("MSET", "wallet:{ann}", 100, "sales:{ann}", 0 if CONTROL else "none")
        told = result(program, cluster.address(0))
        if client.insist("GET", "wallet:{ann}") != b"70":
            raise SetUpFailed("the purchase did not commit")
        require(told == ["committed"] * 3, f"Ann has paid 30 coins, but the call, outcome and peek gave {told}")


judge(check)
