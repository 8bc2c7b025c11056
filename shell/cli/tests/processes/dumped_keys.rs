//! `RESTORE`, with payloads that Redis has dumped.

use crate::{harness::Cluster, session::Session};

/// A script that restores a key, since these sessions send only text.
fn restore(payload: &[u8], rest: &str) -> String {
    let escaped: String = payload.iter().map(|byte| format!("\\{byte}")).collect();
    format!(
        "EVAL return(redis.call('restore',KEYS[1],ARGV[1],'{escaped}',unpack(ARGV,2))) 1 {rest}"
    )
}

#[test]
fn a_key_is_restored_whole_and_replaces_another_only_if_asked() {
    let set = b"\x02\x03\x02bb\x01a\xc0\x01\x09\0\x77\x7c\xab\x5e\xbf\xe7\x9d\x8b";
    let cluster = Cluster::start(1);
    let mut session = Session::open(cluster.host(0));
    session.expect("SET key old PX 9000000", "OK");
    session.expect(&restore(set, "key 0"), "-BUSYKEY");
    session.expect("RESTORE key 0 rubbish REPLACE", "-ERR DUMP payload");
    session.expect("GET key", "old");
    session.expect(&restore(set, "key 0 REPLACE"), "OK");
    session.expect("MULTI; SMISMEMBER key a 1 bb; SCARD key; TTL key; EXEC", "[[:1 :1 :1] :3 :-1]");
    session.expect(&restore(set, "other 9000000000000 ABSTTL"), "OK");
    session.expect("PEXPIRETIME other", ":9000000000000");
    session.expect(&restore(set, "key 1 ABSTTL REPLACE"), "OK");
    session.expect("EXISTS key", ":0");
}
