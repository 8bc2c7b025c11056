"""A Rust program follows the cluster's members, so as never to talk to another cluster, and also routes to leaders:
`Members::follow(...).client().with_routing()`. Its 100 payments must commit on ten healthy nodes. Instead the package
can panic. The control does not route.

N50, docs/clients.md: "add ... `.with_routing()` in Rust. One address is enough".

Cause: the slot map holds indexes into `hosts`, and `adopt_members` replaces that list with a shorter one whenever the
client connects (shell/client/src/client.rs). `route` then indexes past its end. It is a race with the thread that finds
the members, so the program is started 30 times."""

from game_programs import result
from more_programs import rust
from rig import CONTROL, Cluster, judge, require

PROGRAM = """
use tallyport_client::{Members, Transaction};

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let client = Members::follow(vec![arguments[1].clone()], Default::default()).client();
    let mut client = if arguments[2] == "routed" { client.with_routing() } else { client };
    let game = std::thread::spawn(move || {
        let mut wallets = (0..100).map(|player| format!("wallet:{player}"));
        wallets.all(|it| client.run(&Transaction::near(&it).add(&it, 1)).unwrap().is_committed())
    });
    let ending = game.join().map_or_else(|panic| *panic.downcast().unwrap(), |all| all.to_string());
    println!("{ending:?}");
}
"""


class WithClusterPort(Cluster):
    def flags(self, node):
        return {**super().flags(node), "--cluster-listen": f"127.0.0.1:{self.port + 20 + node}"}


def check():
    with WithClusterPort(size=10, shards=10, memory_mib=256) as cluster:
        program = rust(cluster.root, PROGRAM)
        cluster.settle()
        for _ in range(30):
            ending = result(program, f"127.0.0.1:{cluster.port + 20}", "plain" if CONTROL else "routed")
            require(ending == "true", f"on a healthy cluster the package panicked: {ending}")


judge(check)
