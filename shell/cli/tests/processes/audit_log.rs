//! The audit log names who did what, and gives no secret away.

use std::fs;

use base64::{Engine, prelude::BASE64_STANDARD};

use crate::{
    harness::{Cluster, eventually},
    session::Session,
    tls::{converse, showing},
};

#[test]
fn the_audit_log_names_who_logged_in_was_denied_or_used_an_operators_powers() {
    let cluster = Cluster::start_secure(1);
    let mut admin = Session::admin(&cluster, 0);
    admin.expect("ACL SETUSER shop on >hush-password %R~price:* ~shop:* +@read +@write", "OK");
    admin.expect("SET a hush-value", "OK");
    admin.expect("FLUSHALL", "OK");
    admin.expect("TALLYPORT WITH-KEY hush-key RECOVER 1 accept-data-loss db9:6379", "-ERR");
    let backup = format!("backup --to {}", cluster.path("backup").display());
    for command in [&backup, "history enable --retain 1h", "leader-zones --any"] {
        let mut command = cluster.as_admin(&format!("{command} --host {}", cluster.host(0)));
        assert!(command.output().unwrap().status.success(), "{command:?}");
    }

    let mut shop = Session::log_in(&cluster, 0, "shop hush-password");
    shop.expect("SET mint hush-denied", "-NOPERM");
    shop.expect("MULTI", "OK");
    shop.expect("INCR treasury", "QUEUED");
    shop.expect("EXEC", "-NOPERM");
    Session::stranger(&cluster, 0).expect("AUTH shop hush-guess", "-WRONGPASS");
    let (tls, web) = (showing(&cluster, None), cluster.http_address(0));
    let script =
        "AUTH shop hush-password\r\nEVAL \"return redis.call('GET','vault')\" 0\r\nQUIT\r\n";
    let sly = [
        "AUTH shop hush-password",
        "EVAL \"redis.pcall('GET','caught') return 1\" 1 shop:a",
        "EVAL \"error({err='NOPERM made up'})\" 1 shop:a",
        "EVAL \"error({err='NOPERM made up'})\" 0",
        "MULTI\r\nEVAL \"return {err='NOPERM made up'}\" 1 shop:a\r\nEXEC",
        "EVAL \"redis.pcall('GET','last') return 1\" 0\r\nQUIT\r\n",
    ];
    for commands in [script, &sly.join("\r\n"), "AUTH \"eve\\nforged\" hush\r\nQUIT\r\n"] {
        converse(&tls, cluster.host(0), cluster.host(0), commands.as_bytes());
    }
    let login = BASE64_STANDARD.encode("shop:hush-password");
    let request = format!("GET / HTTP/1.1\r\nAuthorization: Basic {login}\r\n\r\n");
    converse(&tls, web, web, request.as_bytes());
    admin.expect("ACL DELUSER shop", ":1");

    let log = || fs::read_to_string(cluster.path("node1.log")).unwrap();
    let count = |kind: &str, user: &str, detail: &str| {
        let head = format!("audit=\"{kind}\" user=\"{user}\" from=\"127.0.0.");
        log().lines().filter(|line| line.contains(&head) && line.contains(detail)).count()
    };
    for (kind, user, detail) in [
        ("login", "shop", ""),
        ("failed_login", "shop", ""),
        ("failed_login", "eve\\nforged", ""),
        ("denied", "shop", "'mint'"),
        ("denied", "shop", "'treasury'"),
        ("denied", "shop", "'vault'"),
        ("denied", "shop", "'caught'"),
        ("denied", "shop", "'last'"),
        ("denied", "shop", "HTTP"),
        ("users", "admin", "set shop on >(redacted) %R~price:* ~shop:* +@read +@write"),
        ("users", "admin", "delete shop"),
        ("flush", "admin", ""),
        ("setting", "admin", "history 3600 seconds"),
        ("cluster", "admin", "accept-data-loss db9:6379, with a key"),
        ("cluster", "admin", "leader-zones"),
    ] {
        let what = format!("{kind} by {user}, with {detail:?}");
        eventually(&what, || (count(kind, user, detail) > 0).then_some(()));
    }
    let log = log();
    assert_eq!(count("backup", "admin", ""), 1, "{log}");
    assert_eq!(["'vault'", "'caught'"].map(|key| count("denied", "shop", key)), [1, 1], "{log}");
    assert!(!log.contains("made up"), "{log}");
    assert!(!log.contains("hush") && !log.contains("\nforged"), "{log}");
}
