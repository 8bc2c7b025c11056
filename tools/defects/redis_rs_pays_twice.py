"""The `redis` crate's async cluster client, with its default settings, sends one pipeline of INCRs on a slow link. The
commands have one length, which divides the link's segments. The first commit, and then the node is cut off.
It ends the connection in mid-pipeline, though input never pauses. The client sends all of it to another node, and counts keys twice,
with no error. The control gives the same client another library name.

docs/clients.md: a node that is cut off "ends a connection only between pipelines". P102.

Cause: `MULTIPLEX` (core/redis/src/session/repeats.rs) lists redis-rs, and `Departure::may_end` takes such a library to "send
again only what was unanswered". But to redis-rs a pipeline is one request, which its cluster client repeats whole when
the connection ends (`choose_response`, in its cluster_handling/async_connection/request.rs)."""

import subprocess
import time
from collections import Counter

import more_programs
from overtaken_redirect import RoutingCluster
from rig import CONTROL, judge, require, unshare

# Each command has 60 bytes, and each segment 1,440, as behind PPPoE.
WRITES, MTU = 12_000, 1492
CRATES = """[dependencies]
redis = {{ version = "1.8", default-features = false, features = ["cluster-async", "tokio-comp"] }}
tokio = {{ version = "1", features = ["rt", "net", "time"] }}"""
PROGRAM = """
unsafe extern "C" { fn setsockopt(socket: i32, level: i32, name: i32, value: &u32, length: u32) -> i32; }

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let client = redis::cluster::ClusterClient::new([format!("redis://{}", arguments[1])]).unwrap();
        let mut connection = client.get_async_connection().await.unwrap();
        if let Some(name) = arguments.get(4) {
            use redis::cluster_routing::{MultipleNodeRoutingInfo::AllNodes, RoutingInfo::MultiNode};
            let rename = redis::cmd("CLIENT").arg("SETINFO").arg("lib-name").arg(name).take();
            connection.route_command(rename, MultiNode((AllNodes, None))).await.unwrap();
        }
        // SO_MAX_PACING_RATE only makes loopback behave as a slow link.
        (3..50).for_each(|socket| _ = unsafe { setsockopt(socket, 1, 47, &50_000, 4) });
        let mut pipeline = redis::pipe();
        for n in 0..arguments[3].parse::<u32>().unwrap() {
            pipeline.cmd("INCR").arg(format!("{}{n:034}", arguments[2]));
        }
        println!("ready");
        let replies: Result<Vec<i64>, _> = pipeline.query_async(&mut connection).await;
        println!("{}", if replies.is_ok() { "no error" } else { "an error" });
    });
}
"""


class Cuttable(RoutingCluster):
    def options(self, node):
        """The first node's sockets are known by their group."""
        return {"group": 77} if node == 0 else {}

    def cut_off_first_node(self):
        ports = [self.peer_port(node) for node in range(3)]
        rules = f"tcp dport {ports[0]} drop; tcp sport {ports[0]} drop; meta skgid 77 tcp dport {ports[1]}-{ports[2]} drop"
        table = f"table ip cut {{ chain out {{ type filter hook output priority 0; {rules}; }}; }}"
        subprocess.run(["nft", table], check=True)


def check():
    unshare("--net", "ip", "nft")
    subprocess.run(f"ip link set lo up mtu {MTU} gso_max_segs 1 gso_max_size {MTU}".split(), check=True)
    more_programs.MANIFEST = more_programs.MANIFEST.replace("[dependencies]", CRATES)
    with Cuttable(memory_mib=512) as cluster:
        program = more_programs.rust(cluster.root, PROGRAM)["args"]
        cluster.settle()
        tag = next(it for it in (f"{{{n:03}}}" for n in range(1000)) if cluster.locate(it)[1] == 0)
        arguments = [f"127.0.0.1:{cluster.cluster_port(0)}", tag, str(WRITES), *["unknown"] * CONTROL]
        with subprocess.Popen([*program, *arguments], stdout=subprocess.PIPE, text=True) as client:
            try:
                client.stdout.readline()
                time.sleep(1)
                cluster.cut_off_first_node()
                told = client.communicate(timeout=60)[0].strip()
            finally:
                client.kill()
        keys, other, counts = [f"{tag}{n:034}" for n in range(WRITES)], cluster.client(1), Counter()
        for first in range(0, WRITES, 1000):
            counts.update(int(value or 0) for value in other.insist("MGET", *keys[first : first + 1000]))
        require(max(counts) == 1, f"of keys that were each sent one INCR, so many hold each value: {dict(counts)}; the caller got {told}")


judge(check)
