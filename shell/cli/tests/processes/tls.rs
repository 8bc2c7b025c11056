//! Who gets a connection to a secure cluster, as a client, as a peer and as a browser.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    os::unix::fs::PermissionsExt,
    process::Command,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::Value;
use tallyport_tls::{ClientTls, NODE_NAME, Pem};

use crate::{
    harness::{Cluster, Process, TIMEOUT, Traffic, eventually, fails, succeeds, tallyport},
    session::{Session, admin_password},
};

pub fn make_certs(cluster: &Cluster, folder: &str, options: &str) {
    let mut command = tallyport(&format!("certs {options}"));
    assert!(command.arg("--dir").arg(cluster.path(folder)).output().unwrap().status.success());
}

/// Sends `request` over TLS, and returns all that comes back until the server hangs up.
pub fn converse(tls: &ClientTls, address: &str, name: &str, request: &[u8]) -> String {
    let mut stream = eventually("a connection", || TcpStream::connect(address).ok());
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let (mut tunnel, mut unsent) = (tls.dial(name).unwrap(), request);
    let (mut heard, mut buffer) = (Vec::new(), [0; 4096]);
    while let Ok(sent) = tunnel.write(unsent, &mut stream)
        && let Ok(bytes) = tunnel.read(&mut buffer, &mut stream)
    {
        unsent = &unsent[sent..];
        heard.extend_from_slice(bytes);
    }
    String::from_utf8_lossy(&heard).into()
}

/// Trusts the cluster, and shows the certificate whose files begin with `stem`.
pub fn showing(cluster: &Cluster, stem: Option<&str>) -> ClientTls {
    let read = |name: &str| fs::read_to_string(cluster.path(name)).unwrap();
    let own = stem.map(|stem| Pem {
        certificate: read(&format!("{stem}.crt")),
        key: read(&format!("{stem}.key")),
    });
    ClientTls::new(&read("certs/ca.crt"), own.as_ref()).unwrap()
}

#[test]
fn trades_and_large_values_cross_tls_and_survive_a_crash() {
    let mut cluster = Cluster::start_secure(3);
    let (mut admin, large) = (Session::admin(&cluster, 0), "x".repeat(1 << 20));
    admin.expect(&format!("TXN big SET a {large} SET b {large} SET c {large}"), "[committed []]");
    succeeds(cluster.workload("load swap --players 500"));
    let mut run = Traffic::start(&cluster, "swap --duration 6");
    run.await_second(2);
    cluster.kill(&[1]);
    cluster.restart(1);
    let run = run.finish();
    assert!(run["errors"] == 0 && run["committed"] != 0, "{}", run["first_error"]);
    cluster.await_calm();
    assert_eq!(succeeds(cluster.workload("check swap"))["acknowledged"], run["committed"]);
    Session::admin(&cluster, 1).expect("MGET a b c", &format!("[{large} {large} {large}]"));
}

#[test]
fn a_new_authority_does_not_change_the_first_admins_password() {
    let mut cluster = Cluster::start_secure(1);
    let read = |cluster: &Cluster, name: &str| fs::read_to_string(cluster.path(name)).unwrap();
    let is_stored = |cluster: &Cluster| read(cluster, "node1.log").contains("has its own admin");
    eventually("the admin to be stored", || is_stored(&cluster).then_some(()));
    cluster.stop(0);

    make_certs(&cluster, "new", "");
    let both = read(&cluster, "certs/ca.crt") + &read(&cluster, "new/ca.crt");
    fs::write(cluster.path("certs/ca.crt"), &both).unwrap();
    fs::write(cluster.path("certs/nodes/localhost/ca.crt"), &both).unwrap();
    for file in ["node.crt", "node.key", "admin.hash"] {
        let [new, old] =
            ["new", "certs"].map(|it| cluster.path(&format!("{it}/nodes/localhost/{file}")));
        fs::copy(new, old).unwrap();
    }
    cluster.restart(0);
    Session::admin(&cluster, 0).expect("SET sword ann", "OK");
    let login = format!("AUTH admin {}", read(&cluster, "new/admin.password"));
    assert!(Session::stranger(&cluster, 0).send(&login).starts_with("-WRONGPASS"));
}

#[test]
fn a_client_needs_tls_the_right_authority_and_if_asked_a_certificate() {
    let mut cluster = Cluster::start_secure(1);
    make_certs(&cluster, "certs", "--client shop");
    make_certs(&cluster, "foreign", "--client shop");
    let status = format!("status --json --host {}", cluster.host(0));
    let with = |cluster: &Cluster, files: &[(&str, &str)]| -> Command {
        let mut command = cluster.as_admin(&status);
        for (option, file) in files {
            command.arg(option).arg(cluster.path(file));
        }
        command
    };
    assert!(fails(tallyport(&status)).contains("this port speaks TLS; give --tls-ca"));
    let complaint = fails(with(&cluster, &[("--tls-ca", "foreign/ca.crt")]));
    assert!(complaint.contains("invalid peer certificate"), "{complaint}");

    cluster.kill(&[0]);
    cluster.add_flags(0, "--require-client-certs");
    cluster.restart(0);
    let [own, foreign] = ["certs", "foreign"].map(|folder| {
        let [certificate, key] = ["crt", "key"].map(|kind| format!("{folder}/clients/shop.{kind}"));
        move |cluster: &Cluster| with(cluster, &[("--tls-cert", &certificate), ("--tls-key", &key)])
    });
    eventually("a status", || own(&cluster).output().unwrap().status.success().then_some(()));
    fails(foreign(&cluster));
    fails(with(&cluster, &[]));
}

#[test]
fn only_a_node_with_the_clusters_certificate_can_join() {
    let cluster = Cluster::start_secure(1);
    make_certs(&cluster, "certs", "--client shop --node 127.0.0.1");
    make_certs(&cluster, "foreign", "");
    let peer = cluster.host(0).replace("127.0.0.1", "127.0.0.2");

    // A node's garbage gets as far as being called so. Nobody else's is even read.
    let knock = |stem| converse(&showing(&cluster, stem), &peer, NODE_NAME, &[b'x'; 64]);
    assert!(knock(Some("certs/nodes/localhost/node")).contains("not Tallyport's peer protocol"));
    for stem in [Some("certs/clients/shop"), Some("foreign/nodes/localhost/node"), None] {
        assert!(!knock(stem).contains("peer protocol"), "{stem:?} was heard");
    }

    // This one trusts the cluster, so that only the cluster's own check stands in its way.
    let both =
        ["certs", "foreign"].map(|it| fs::read(cluster.path(&format!("{it}/ca.crt"))).unwrap());
    fs::write(cluster.path("foreign/nodes/localhost/ca.crt"), both.concat()).unwrap();
    let join = |number: u16, certs: Option<&str>| {
        let listen = cluster.spare_address(number);
        let own = listen.replace("127.0.0.1", "127.0.0.2");
        let mut node =
            tallyport(&format!("node --listen {listen} --peer-listen {own} --join {peer}"));
        node.args(["--threads", "1", "--dir"]).arg(cluster.path(&format!("extra{number}")));
        node.envs(certs.map(|certs| ("TALLYPORT_CERTS", cluster.path(certs))));
        let log = cluster.path(&format!("extra{number}.log"));
        (Process::start(node, &log), log)
    };
    let strangers = [join(0, None), join(1, Some("foreign/nodes/localhost"))];
    for (_, log) in &strangers {
        eventually("a refusal", || fs::read_to_string(log).unwrap().find("unreachable"));
    }
    let _member = join(2, Some("certs/nodes/127.0.0.1"));
    let names = |status: &Value| -> Vec<Value> {
        status["nodes"].as_array().unwrap().iter().map(|node| node["addr"].clone()).collect()
    };
    let newcomer = cluster.spare_address(2).into();
    let status = cluster.await_status("a new node", |status| names(status).contains(&newcomer));
    assert_eq!(names(&status).len(), 2);
}

#[test]
fn web_pages_need_a_user_and_only_health_is_open() {
    let mut cluster = Cluster::start_secure(1);
    Session::admin(&cluster, 0).expect("ACL SETUSER scraper on >sesame", "OK");
    let address = cluster.host(0).replace("127.0.0.1", "127.0.0.3");
    cluster.kill(&[0]);
    cluster.restart(0);
    let tls = showing(&cluster, None);
    let status = |path: &str, login: &str| {
        let login = BASE64_STANDARD.encode(login);
        let request = format!("GET {path} HTTP/1.1\r\nAuthorization: Basic {login}\r\n\r\n");
        eventually("a page", || {
            let reply = converse(&tls, &address, &address, request.as_bytes());
            reply.split(' ').nth(1)?.parse::<u16>().ok().filter(|&status| status != 503)
        })
    };
    assert_eq!((status("/health", ""), status("/ready", "")), (200, 200));
    for login in ["", "default:", "scraper:wrong", "nobody:sesame"] {
        assert_eq!(status("/metrics", login), 401, "{login}");
    }
    assert_eq!(status("/metrics", "scraper:sesame"), 200);
    for page in ["/", "/api/overview", "/api/transaction?id=a", "/no-such-page"] {
        assert_eq!(status(page, "scraper:sesame"), 401, "{page}");
    }
    assert_eq!(status("/no-such-page", &format!("admin:{}", admin_password(&cluster))), 404);

    let (mut plain, mut reply) = (TcpStream::connect(&address).unwrap(), Vec::new());
    plain.write_all(b"GET /health HTTP/1.1\r\n\r\n").unwrap();
    _ = plain.read_to_end(&mut reply);
    assert!(!reply.starts_with(b"HTTP"));
}

#[test]
fn only_the_probes_are_served_without_a_certificate_if_clients_need_one() {
    let mut cluster = Cluster::start_secure(1);
    make_certs(&cluster, "certs", "--client shop");
    make_certs(&cluster, "foreign", "--client shop");
    let address = cluster.host(0).replace("127.0.0.1", "127.0.0.3");
    cluster.kill(&[0]);
    cluster.add_flags(0, "--require-client-certs");
    cluster.restart(0);
    let login = BASE64_STANDARD.encode(format!("admin:{}", admin_password(&cluster)));
    let get = |path: &str, stem| {
        let request = format!("GET {path} HTTP/1.1\r\nAuthorization: Basic {login}\r\n\r\n");
        converse(&showing(&cluster, stem), &address, &address, request.as_bytes())
    };
    for path in ["/", "/metrics"] {
        eventually("a page", || get(path, Some("certs/clients/shop")).find("HTTP/1.1 200"));
        assert!(get(path, None).starts_with("HTTP/1.1 403"), "{path}");
        assert_eq!(get(path, Some("foreign/clients/shop")), "");
    }
    eventually("a probe", || get("/ready", None).find("HTTP/1.1 200"));
}

#[test]
fn an_open_nodes_console_answers_only_to_its_own_names() {
    let mut cluster = Cluster::start(1);
    let address = cluster.host(0).replace("127.0.0.1", "127.0.0.3");
    cluster.kill(&[0]);
    cluster.restart(0);
    let status = |path: &str, host: &str| {
        eventually("a page", || {
            let (mut stream, mut reply) = (TcpStream::connect(&address).ok()?, String::new());
            stream
                .write_all(format!("GET {path} HTTP/1.1\r\nHost: {host}\r\n\r\n").as_bytes())
                .ok()?;
            stream.read_to_string(&mut reply).ok()?;
            reply.split(' ').nth(1)?.parse::<u16>().ok().filter(|&status| status != 503)
        })
    };
    for host in [&address, "localhost:8379", "LOCALHOST", "[::1]:8379", "[::1]"] {
        assert_eq!(status("/", host), 200, "{host}");
    }
    for host in ["rebound.example:8379", "localhost.example", "127.0.0.1.example"] {
        assert_eq!(status("/api/transaction?id=a", host), 403, "{host}");
        assert_eq!([status("/health", host), status("/metrics", host)], [200; 2], "{host}");
    }
}

#[test]
fn a_nodes_files_are_private_to_their_owner() {
    fn assert_private(path: &std::path::Path) {
        // The node may delete a file meanwhile.
        let Ok(found) = fs::metadata(path) else { return };
        assert_eq!(found.permissions().mode() & 0o077, 0, "{path:?}");
        fs::read_dir(path)
            .into_iter()
            .flatten()
            .flatten()
            .for_each(|it| assert_private(&it.path()));
    }
    let cluster = Cluster::start(1);
    let (dir, listen) = (cluster.path("extra"), cluster.spare_address(0));
    fs::create_dir(&dir).unwrap();
    fs::set_permissions(&dir, fs::Permissions::from_mode(0o755)).unwrap();
    let peer = listen.replace("127.0.0.1", "127.0.0.2");
    let mut node = tallyport(&format!("node --listen {listen} --peer-listen {peer} --join {peer}"));
    node.args(["--threads", "1", "--dir"]).arg(&dir);
    let _node = Process::start(node, &cluster.path("extra.log"));
    Session::open(&listen).expect("PING", "PONG");
    assert_private(&dir);
}

#[test]
fn no_password_key_or_value_reaches_the_logs_or_the_metrics() {
    let mut cluster = Cluster::start_secure(3);
    for node in 0..3 {
        cluster.kill(&[node]);
        cluster.add_variable(node, "TALLYPORT_LOG=trace");
        cluster.restart(node);
    }
    let mut admin = Session::admin(&cluster, 0);
    admin.expect("CONFIG SET slowlog-log-slower-than 0", "OK");
    admin.expect("ACL SETUSER shop on >hush-password ~shop:* +@read +@write", "OK");
    admin.expect("TXN one SET a hush-string HSET b f hush-field", "[committed []]");
    // Whatever goes wrong is the likeliest to be logged.
    for wrong in ["INCR a", "SET a hush-syntax oops", "ACL SETUSER shop >hush-unused oops"] {
        admin.expect(wrong, "-ERR");
    }
    Session::stranger(&cluster, 1).expect("AUTH shop hush-guess", "-WRONGPASS");
    Session::log_in(&cluster, 1, "shop hush-password").expect("SET a hush-denied", "-NOPERM");
    let tls = showing(&cluster, None);
    converse(&tls, cluster.host(2), "127.0.0.1", b"*2\r\n$4\r\nAUTH\r\n$hush-broken\r\n");
    cluster.kill(&[0]);
    cluster.restart(0);
    Session::admin(&cluster, 0).expect("GET a", "hush-string");

    let login = BASE64_STANDARD.encode("shop:hush-password");
    let request = format!("GET /metrics HTTP/1.1\r\nAuthorization: Basic {login}\r\n\r\n");
    let key = fs::read_to_string(cluster.path("certs/nodes/localhost/node.key")).unwrap();
    // The third is how a list of bytes that began with "hush" would be printed.
    let secrets = ["hush", &login, "104, 117, 115, 104", &admin_password(&cluster)];
    for node in 0..3 {
        let address = cluster.http_address(node);
        let metrics = eventually("the metrics", || {
            let page = converse(&tls, address, address, request.as_bytes());
            page.contains("tallyport_").then_some(page)
        });
        let log = fs::read_to_string(cluster.path(&format!("node{}.log", node + 1))).unwrap();
        assert!(log.contains("started"), "{log}");
        for line in log.lines().chain(metrics.lines()) {
            let mut secrets = secrets.into_iter().chain(key.lines());
            assert!(!secrets.any(|secret| line.contains(secret)), "node {node} gave away: {line}");
        }
    }
}
