//! Backups, restores and standbys whose data goes straight between the nodes and a bucket.

mod forgeries;
mod server;

use std::{
    fs,
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    process::Command,
    sync::{Arc, Mutex},
    thread,
};

use base64::{Engine, prelude::BASE64_STANDARD};

use self::server::Bucket;
use crate::{
    harness::{Cluster, Process, Traffic, eventually, fails, succeeds, tallyport},
    session::Session,
};

const URL: &str = "s3://backups/shop/week-1";

/// Each node uses the bucket that it is given, under the name `nodeN`.
fn cluster_allowing(allowed: &str, buckets: &[&Bucket]) -> Cluster {
    allow(Cluster::start(buckets.len()), allowed, buckets)
}

fn allow(mut cluster: Cluster, allowed: &str, buckets: &[&Bucket]) -> Cluster {
    let nodes = Vec::from_iter(0..buckets.len());
    cluster.kill(&nodes);
    for (node, bucket) in buckets.iter().enumerate() {
        for (name, value) in bucket.variables(&format!("node{node}")) {
            cluster.add_variable(node, &format!("{name}={value}"));
        }
        cluster.add_flags(node, &format!("--allow-backups s3://other,{allowed}"));
        cluster.restart(node);
    }
    cluster.await_calm();
    cluster
}

fn command(bucket: &Bucket, cluster: &Cluster, arguments: &str) -> Command {
    let mut command = tallyport(&format!("{arguments} --host {}", cluster.hosts().join(",")));
    command.envs(bucket.variables("command"));
    command
}

/// Returns what it has written to standard error.
#[track_caller]
fn run(mut command: Command) -> String {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(output.status.success(), "{said}");
    said
}

/// Kills the node that next makes such a request, while that request is under way.
fn kill_amid(cluster: &mut Cluster, bucket: &Bucket, method: &'static str, file: &'static str) {
    let user = bucket.hold(method, file);
    let node = user.strip_prefix("node").unwrap().parse().unwrap();
    cluster.kill(&[node]);
    bucket.release();
    cluster.restart(node);
}

fn is_data(file: &str) -> bool {
    ["shard-", "pack-", "layer-"].iter().any(|it| file.starts_with(it))
}

#[test]
fn no_data_passes_through_a_command_although_nodes_die_in_the_middle_of_their_jobs() {
    let bucket = Bucket::start();
    let mut source = cluster_allowing("s3://backups/shop", &[&bucket; 3]);
    succeeds(source.workload("load peak --players 300"));
    let mut traffic = Traffic::start(&source, "peak --rate 300 --duration 12 --give-up 60");
    traffic.await_second(1);
    bucket.hold_next("PUT", "shard-");
    let follow = command(&bucket, &source, &format!("backup --to {URL} --follow --interval 200ms"));
    let mut backup = Process::start(follow, &source.path("backup.log"));
    kill_amid(&mut source, &bucket, "PUT", "shard-");
    source.await_status("every replica", |status| status["healthy"] == true);
    eventually("a checkpoint", || {
        bucket.users_of("PUT", |it| it.starts_with("changes-")).pop_first()
    });
    kill_amid(&mut source, &bucket, "PUT", "pack-");
    let report = traffic.finish();

    // These are more than a base waits for.
    let (mut client, value) = (tallyport_client::Client::new(source.hosts()), "v".repeat(1 << 20));
    let shards = source.await_calm()["shards"]["total"].as_u64().unwrap();
    for _ in 0..=shards * 16 {
        client.insist::<()>(redis::cmd("SET").arg(("large", &value))).unwrap();
        client.insist::<()>(redis::cmd("SET").arg(("large", "small"))).unwrap();
    }
    eventually("a base", || bucket.users_of("PUT", |it| it.starts_with("base-")).pop_first());

    let standby = cluster_allowing("s3://backups", &[&bucket; 1]);
    let follow = command(&bucket, &standby, &format!("restore --from {URL} --follow"));
    let _follower = Process::start(follow, &standby.path("follower.log"));
    standby.await_status("a standby", |status| status["restoring"]["standby_as_of"].is_number());
    client.insist::<()>(redis::cmd("SET").arg(("last", "word"))).unwrap();
    backup.stop();
    run(command(&bucket, &standby, "promote"));

    let mut target = cluster_allowing("s3://backups", &[&bucket; 3]);
    let mut restore = command(&bucket, &target, &format!("restore --from {URL}"));
    bucket.hold_next_after_check();
    let restore = restore.spawn().unwrap();
    kill_amid(&mut target, &bucket, "GET", "shard-");
    let output = restore.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    for cluster in [&standby, &target] {
        cluster.await_calm();
        Session::open(cluster.host(0)).expect("MGET large last", "[small word]");
        let mut copy = Command::new("cp");
        copy.arg("-r").args([source.path("records"), cluster.path("records")]);
        run(copy);
        assert_eq!(succeeds(cluster.workload("check peak"))["acknowledged"], report["committed"]);
    }
    for method in ["PUT", "GET"] {
        let users = bucket.users_of(method, is_data);
        let log = fs::read_to_string(source.path("backup.log")).unwrap();
        assert!(users.len() > 1 && !users.contains("command"), "{method} by {users:?}\n{log}");
    }
}

#[test]
fn a_node_writes_only_where_it_is_allowed_and_only_to_the_commands_own_bucket() {
    let (bucket, namesake) = (Bucket::start(), Bucket::start());
    let source = cluster_allowing("s3://backups/shop", &[&namesake]);
    Session::open(source.host(0)).expect("MSET a 1 b 2 c 3 d 4", "OK");
    let said = run(command(&namesake, &source, "backup --to s3://backups/shop-2"));
    assert!(!said.contains("the nodes use"), "{said}");
    let said = run(command(&bucket, &source, &format!("backup --to {URL}")));
    assert!(said.contains("check its AWS_ENDPOINT"), "{said}");
    for bucket in [&bucket, &namesake] {
        assert_eq!(Vec::from_iter(bucket.users_of("PUT", |_| true)), ["command"]);
    }

    // Its nodes find none of the files, and a file that has changed is refused whoever reads it.
    let target = cluster_allowing("s3://backups", &[&namesake]);
    let restore = || command(&bucket, &target, &format!("restore --from {URL}"));
    bucket.flip_a_bit_in("shard-");
    assert!(fails(restore()).contains("is damaged"));
    bucket.flip_a_bit_in("shard-");
    run(restore());
    Session::open(target.host(0)).expect("MGET a b c d", "[1 2 3 4]");
    for nonsense in
        ["TALLYPORT JOB", "TALLYPORT JOB 1", "TALLYPORT JOB 1 long ?", "TALLYPORT JOB 1 long AAAA"]
    {
        assert!(Session::open(target.host(0)).send(nonsense).starts_with("-ERR"), "{nonsense}");
    }
}

#[test]
fn nodes_encrypt_what_they_write_and_decrypt_what_they_restore() {
    let bucket = Bucket::start();
    let [source, target] = [(); 2].map(|()| cluster_allowing("s3://backups", &[&bucket]));
    Session::open(source.host(0)).expect("MSET a 1 b 2 c 3 d 4", "OK");
    fs::write(source.path("key"), "correct horse battery staple").unwrap();
    let key = format!("--key-file {}", source.path("key").display());
    Session::open(source.host(0)).expect("CONFIG SET slowlog-log-slower-than 0", "OK");
    run(command(&bucket, &source, &format!("backup --to {URL} {key}")));
    assert!(!Session::open(source.host(0)).ask("SLOWLOG GET 1000").contains("brief"));
    assert!(
        fails(command(&bucket, &target, &format!("restore --from {URL}"))).contains("--key-file")
    );
    // A store that has a key reads no file that is not encrypted.
    run(command(&bucket, &target, &format!("restore --from {URL} {key}")));
    Session::open(target.host(0)).expect("MGET a b c d", "[1 2 3 4]");
    for method in ["PUT", "GET"] {
        assert_eq!(Vec::from_iter(bucket.users_of(method, is_data)), ["node0"]);
    }
}

#[test]
fn no_checkpoint_waits_long_for_a_node_whose_bucket_falls_silent() {
    let bucket = Bucket::start();
    let source = cluster_allowing("s3://backups", &[&bucket]);
    let follow = command(&bucket, &source, &format!("backup --to {URL} --follow --interval 200ms"));
    let mut backup = Process::start(follow, &source.path("backup.log"));
    let mut session = Session::open(source.host(0));
    let mut await_pack_of = |user: &str| {
        eventually("a pack", || {
            session.ask("INCR coins");
            bucket.users_of("PUT", |it| it.starts_with("pack-")).contains(user).then_some(())
        })
    };
    await_pack_of("node0");
    // The S3 library gives up too in the end, but with other words.
    bucket.hold_next("PUT", "pack-");
    eventually("the node to give its job up", || {
        Session::open(source.host(0)).ask("INCR coins");
        let log = fs::read_to_string(source.path("backup.log")).unwrap();
        log.contains("its bucket does not answer").then_some(())
    });
    await_pack_of("command");
    bucket.release();
    backup.stop();
}

#[test]
fn a_backups_key_goes_to_no_node_that_does_not_use_the_bucket() {
    let bucket = Bucket::start();
    let mut source = cluster_allowing("s3://backups", &[&bucket]);
    // The command reaches the node only through this, which notes all that it sends.
    let (proxy, sent) = (source.spare_address(0), Arc::<Mutex<Vec<u8>>>::default());
    record(TcpListener::bind(&proxy).unwrap(), source.host(0).into(), sent.clone());
    source.kill(&[0]);
    source.add_flags(0, &format!("--advertise {proxy}"));
    source.restart(0);
    source.await_status("its new address", |status| status["nodes"][0]["addr"] == *proxy);
    source.await_calm();
    let has_been_sent_key = || {
        let sent =
            String::from_utf8_lossy(&std::mem::take(&mut *sent.lock().unwrap())).into_owned();
        let mut orders = sent.lines().filter_map(|it| BASE64_STANDARD.decode(it).ok());
        orders.any(|it| String::from_utf8_lossy(&it).contains("AGE-SECRET-KEY-"))
    };

    fs::write(source.path("key"), "correct horse battery staple").unwrap();
    let options = format!("--key-file {} --follow --interval 1h", source.path("key").display());
    let mut follow = tallyport(&format!("backup --to {URL} {options} --host {proxy}"));
    follow.envs(bucket.variables("command"));
    let mut backup = Process::start(follow, &source.path("backup.log"));
    let restore =
        format!("restore --from {URL} --check --key-file {}", source.path("key").display());
    eventually("its first checkpoint", || {
        command(&bucket, &source, &restore).output().unwrap().status.success().then_some(())
    });
    assert!(has_been_sent_key());

    // The command has no reason yet to distrust the node when that comes back without its flag.
    source.kill(&[0]);
    source.remove_flags(0, "--allow-backups s3://other,s3://backups");
    source.restart(0);
    source.await_calm();
    Session::open(source.host(0)).ask("INCR coins");
    backup.stop();
    let key = format!("--key-file {}", source.path("key").display());
    run(command(&bucket, &source, &format!("backup --to {URL}-2 {key}")));
    assert!(!has_been_sent_key());
}

#[test]
fn a_node_that_finds_another_backup_in_that_place_is_given_no_job_of_a_restore() {
    let (bucket, other) = (Bucket::start(), Bucket::start());
    let (source, target) = (Cluster::start(1), cluster_allowing("s3://backups", &[&other]));
    Session::open(source.host(0)).expect("SET coins 5", "OK");
    for bucket in [&bucket, &other] {
        run(command(bucket, &source, &format!("backup --to {URL}")));
    }
    let said = run(command(&bucket, &target, &format!("restore --from {URL}")));
    assert!(said.contains("check its AWS_ENDPOINT"), "{said}");
    assert!(other.users_of("GET", is_data).is_empty());
    Session::open(target.host(0)).expect("GET coins", "5");
}

#[test]
#[cfg(target_os = "linux")]
fn no_backup_waits_for_ever_for_a_jobs_process_that_is_paused() {
    let bucket = Bucket::start();
    let source = cluster_allowing("s3://backups", &[&bucket]);
    let mut urls = (0..).map(|it| format!("{URL}-{it}"));
    // Each backup leaves an idle process for the next, unless that is slow to begin.
    eventually("the node to give a job up", || {
        for job in source.children(0) {
            _ = rustix::process::kill_process(job, rustix::process::Signal::STOP);
        }
        let backup = command(&bucket, &source, &format!("backup --to {}", urls.next().unwrap()));
        assert_eq!(Process::start(backup, &source.path("backup.log")).exit_code(), Some(0));
        let log = fs::read_to_string(source.path("backup.log")).unwrap();
        log.contains("its process does not answer").then_some(())
    });
}

/// Passes connections on to `host`.
fn record(listener: TcpListener, host: String, sent: Arc<Mutex<Vec<u8>>>) {
    let serve = move |mut caller: TcpStream| -> io::Result<()> {
        let (mut callee, sent) = (TcpStream::connect(&host)?, sent.clone());
        let (mut answers, mut asker) = (callee.try_clone()?, caller.try_clone()?);
        thread::spawn(move || (io::copy(&mut answers, &mut asker), asker.shutdown(Shutdown::Both)));
        thread::spawn(move || {
            let (mut buffer, mut own) = ([0; 65536], Vec::<u8>::new());
            while let Ok(count @ 1..) = caller.read(&mut buffer) {
                // Whole lines, so that connections do not spoil each other's.
                own.extend(&buffer[..count]);
                let end = own.iter().rposition(|&it| it == b'\n').map_or(0, |it| it + 1);
                sent.lock().unwrap().extend(own.drain(..end));
                _ = callee.write_all(&buffer[..count]);
            }
            callee.shutdown(Shutdown::Both)
        });
        Ok(())
    };
    thread::spawn(move || listener.incoming().flatten().for_each(|it| _ = serve(it)));
}
