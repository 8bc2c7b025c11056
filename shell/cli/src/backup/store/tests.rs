use std::{
    collections::BTreeMap,
    io::{BufRead, BufReader, Read},
    net::{TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
};

use object_store::RetryConfig;
use xxhash_rust::xxh3::xxh3_64;

use super::*;

const NAME: &str = "manifest.json";

/// A bucket in memory.
#[derive(Default)]
struct Server {
    objects: BTreeMap<String, Vec<u8>>,
    ignores_conditions: bool,
    /// What it makes of each request's headers.
    misreads: Option<fn(&mut Request)>,
    /// Whether to fail the next upload, and keep it in `held`.
    holds_next: bool,
    held: Option<Request>,
    /// The status and the code of the errors with which to answer the next requests.
    errors: Vec<(u16, &'static str)>,
}

struct Request {
    line: String,
    headers: BTreeMap<String, String>,
    body: Vec<u8>,
}

impl Server {
    fn answer(&mut self, mut request: Request) -> (u16, Vec<u8>) {
        self.misreads.inspect(|misread| misread(&mut request));
        if let Some((status, code)) = self.errors.pop() {
            return (status, format!("<Error><Code>{code}</Code></Error>").into());
        }
        let path = request.line.split(' ').nth(1).unwrap().to_owned();
        let old = self.objects.get(&path);
        if request.line.starts_with("GET") {
            return old.map_or((404, Vec::new()), |it| (200, it.clone()));
        }
        if std::mem::take(&mut self.holds_next) {
            self.held = Some(request);
            return (504, Vec::new());
        }
        let fails = request.headers.contains_key("if-none-match") && old.is_some()
            || request
                .headers
                .get("if-match")
                .is_some_and(|it| old.is_none_or(|old| *it != tag(old)));
        if fails && !self.ignores_conditions {
            return (412, Vec::new());
        }
        self.objects.insert(path, request.body.clone());
        (200, request.body)
    }

    fn complete_held_upload(&mut self) {
        let request = self.held.take().unwrap();
        self.answer(request);
    }
}

fn tag(contents: &[u8]) -> String {
    format!("\"{:x}\"", xxh3_64(contents))
}

fn serve(mut socket: TcpStream, server: &Mutex<Server>) {
    let mut reader = BufReader::new(&socket);
    let mut lines = reader.by_ref().lines().map(Result::unwrap).take_while(|it| !it.is_empty());
    let line = lines.next().unwrap();
    let header =
        |it: String| it.split_once(": ").map(|(name, it)| (name.to_lowercase(), it.into()));
    let headers: BTreeMap<_, String> = lines.filter_map(header).collect();
    let mut body = vec![0; headers.get("content-length").map_or(0, |it| it.parse().unwrap())];
    reader.read_exact(&mut body).unwrap();
    let (status, body) = server.lock().unwrap().answer(Request { line, headers, body });
    let head = format!(
        "HTTP/1.1 {status} X\r\nConnection: close\r\nContent-Length: {}\r\nETag: {}\r\n\
         Last-Modified: Fri, 01 Jan 2027 00:00:00 GMT\r\n\r\n",
        body.len(),
        tag(&body)
    );
    socket.write_all(&[head.as_bytes(), &body].concat()).unwrap();
}

fn bucket() -> (Store, Arc<Mutex<Server>>) {
    let (listener, server) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::default());
    let builder = AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_allow_http(true)
        .with_access_key_id("ann")
        .with_secret_access_key("sesame")
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    let shared = Arc::clone(&server);
    thread::spawn(move || listener.incoming().for_each(|it| serve(it.unwrap(), &shared)));
    let bucket = Some(Bucket::open(builder, "backups/monday").unwrap());
    (
        Store { bucket, location: "s3://backups/monday".into(), ..Store::open("".into()).unwrap() },
        server,
    )
}

#[test]
fn an_upload_that_arrives_late_does_not_replace_a_newer_file() {
    let (store, server) = bucket();
    let mut version = None;
    for [late, newer] in [[b"1", b"2"], [b"3", b"4"]] {
        server.lock().unwrap().holds_next = true;
        assert!(store.replace(NAME, version.as_ref(), 1, late).err().unwrap().is::<Outage>());
        for contents in [late, newer] {
            version = Some(store.replace(NAME, version.as_ref(), 1, contents).unwrap());
        }
        server.lock().unwrap().complete_held_upload();
        assert_eq!(store.read(NAME).unwrap().unwrap(), newer);
    }
}

#[test]
fn an_upload_that_seemed_to_fail_is_not_taken_for_another_run() {
    let (store, server) = bucket();
    server.lock().unwrap().holds_next = true;
    assert!(store.replace(NAME, None, 1, b"1").is_err());
    server.lock().unwrap().complete_held_upload();
    let version = store.replace(NAME, None, 1, b"1").unwrap();
    store.replace(NAME, Some(&version), 1, b"2").unwrap();
}

#[test]
fn a_read_outlasts_a_bucket_that_asks_it_to_slow_down() {
    let (store, server) = bucket();
    store.write(NAME, b"1").unwrap();
    server.lock().unwrap().errors = vec![(503, "SlowDown"), (400, "RequestTimeout")];
    assert_eq!(store.with_patience(Patience::new(false)).read(NAME).unwrap().unwrap(), b"1");
}

#[test]
fn an_expired_token_or_another_final_refusal_is_reported_and_not_waited_out() {
    let (store, server) = bucket();
    let store = store.with_patience(Patience::new(true));
    for (code, words) in [("ExpiredToken", "credentials have expired"), ("InvalidToken", "400")] {
        server.lock().unwrap().errors = vec![(400, code)];
        let error = format!("{:#}", store.write(NAME, b"1").unwrap_err());
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn a_request_that_gets_no_answer_ends_when_the_command_is_stopped() {
    let (store, server) = bucket();
    let patience = Patience::new(true);
    let store = store.with_patience(patience.clone());
    let _silence = server.lock().unwrap();
    patience.stop_after(Duration::ZERO);
    for error in [store.write(NAME, b"1").unwrap_err(), store.read(NAME).unwrap_err()] {
        assert!(error.is::<Stopped>() && format!("{error:#}").contains("no answer"), "{error:#}");
    }
}

#[test]
fn a_file_that_was_deleted_is_not_blamed_on_another_run() {
    let (store, server) = bucket();
    let version = store.replace(NAME, None, 1, b"1").unwrap();
    server.lock().unwrap().objects.clear();
    let error = store.replace(NAME, Some(&version), 1, b"2").err().unwrap();
    assert!(format!("{error:#}").contains("has been deleted"), "{error:#}");
}

#[test]
fn a_server_that_ignores_conditions_is_refused() {
    let (store, server) = bucket();
    store.check_conditions().unwrap();
    server.lock().unwrap().ignores_conditions = true;
    assert!(format!("{:#}", store.check_conditions().unwrap_err()).contains("ignores If-Match"));
}

#[test]
fn a_server_that_gets_any_one_condition_wrong_or_lacks_them_is_refused() {
    let faults: [fn(&mut Request); 3] = [
        |it| _ = it.headers.remove("if-none-match"),
        |it| _ = it.headers.remove("if-match"),
        |it| _ = it.headers.get_mut("if-match").map(String::clear),
    ];
    for fault in faults {
        let (store, server) = bucket();
        server.lock().unwrap().misreads = Some(fault);
        assert!(
            format!("{:#}", store.check_conditions().unwrap_err()).contains("conditional writes")
        );
    }
    let (store, server) = bucket();
    server.lock().unwrap().errors = vec![(501, "NotImplemented")];
    assert!(!store.check_conditions().unwrap_err().is::<Outage>());
}

#[test]
fn of_two_runs_the_slower_does_not_replace_what_the_faster_wrote() {
    let directory = tempfile::tempdir().unwrap();
    for store in [Store::open(directory.path().into()).unwrap(), bucket().0] {
        let mut seen = None;
        for contents in [b"1", b"2"] {
            store.replace(NAME, seen.as_ref(), 1, contents).unwrap();
            let slower = store.replace(NAME, seen.as_ref(), 2, b"unfinished");
            assert!(slower.err().unwrap().is::<Superseded>());
            seen = store.read_version(NAME).unwrap();
            assert_eq!(seen.as_ref().unwrap().contents, contents);
        }
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
}

#[test]
fn the_draft_of_a_run_that_was_killed_does_not_keep_the_next_out() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path().into()).unwrap();
    store.write("manifest.json.00000001.draft", b"{").unwrap();
    assert!(store.prepare().unwrap());
    store.write("notes", b"").unwrap();
    assert!(!store.prepare().unwrap());
}

#[test]
fn the_name_of_each_new_directory_is_synced() {
    let (root, mut synced) = (tempfile::tempdir().unwrap(), Vec::new());
    let root = root.path().canonicalize().unwrap();
    let note = |parent: &Path| {
        synced.push(parent.to_owned());
        Ok(())
    };
    create_durably(&root.join("backups/monday"), note).unwrap();
    assert_eq!(synced[..2], [root.join("backups"), root]);
}

#[test]
fn the_parts_of_a_file_are_read_alone_even_from_a_server_that_ignores_ranges() {
    let directory = tempfile::tempdir().unwrap();
    for store in [Store::open(directory.path().into()).unwrap(), bucket().0] {
        let parts = [&b"axe"[..], b"sword", b"bow"].map(Vec::from);
        let places = store.write_parts("pack", &parts).unwrap();
        assert_eq!(store.read_parts("pack", &places[1..]).unwrap().unwrap(), parts[1..]);
        assert_eq!(store.read_parts("none", &places).unwrap(), None);
        store.write("short", b"axeswo").unwrap();
        let error = store.read_parts("short", &places[1..2]).unwrap_err().to_string();
        assert!(error.ends_with("is damaged or cut short"), "{error}");
    }
}
