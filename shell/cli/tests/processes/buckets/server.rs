//! An S3 server in memory, on loopback, which notes who asks for what and can hold a request.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{Arc, Mutex, MutexGuard},
    thread,
};

use xxhash_rust::xxh3::xxh3_64;

use crate::harness::eventually;

pub struct Bucket {
    endpoint: String,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    objects: BTreeMap<String, Vec<u8>>,
    /// The method, the file and the user of each request.
    requests: Vec<(String, String, String)>,
    trap: Option<Trap>,
}

/// The next request of a node's with this method, for a file whose name begins so, is held.
struct Trap {
    method: &'static str,
    file: &'static str,
    /// If so, only a file that has been asked for since the request with this number.
    asked_since: Option<usize>,
    caught: Option<String>,
}

impl Bucket {
    pub fn start() -> Bucket {
        let (listener, state) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<State>>::default());
        let bucket = Bucket {
            endpoint: format!("http://{}", listener.local_addr().unwrap()),
            state: state.clone(),
        };
        thread::spawn(move || {
            for (socket, state) in listener.incoming().flatten().zip(std::iter::repeat(state)) {
                thread::spawn(move || serve(&socket, &state));
            }
        });
        bucket
    }

    pub fn variables(&self, user: &str) -> [(&'static str, String); 4] {
        [
            ("AWS_ENDPOINT", self.endpoint.clone()),
            ("AWS_ALLOW_HTTP", "true".into()),
            ("AWS_ACCESS_KEY_ID", user.into()),
            ("AWS_SECRET_ACCESS_KEY", "sesame".into()),
        ]
    }

    pub fn users_of(&self, method: &str, is_chosen: impl Fn(&str) -> bool) -> BTreeSet<String> {
        let state = self.state();
        state
            .requests
            .iter()
            .filter(|it| it.0 == method && is_chosen(&it.1))
            .map(|it| it.2.clone())
            .collect()
    }

    pub fn hold_next(&self, method: &'static str, file: &'static str) {
        self.state().trap.get_or_insert(Trap { method, file, asked_since: None, caught: None });
    }

    /// Holds the first page that is read for a second time.
    pub fn hold_next_after_check(&self) {
        let mut state = self.state();
        state.trap = Some(Trap {
            method: "GET",
            file: "shard-",
            asked_since: Some(state.requests.len()),
            caught: None,
        });
    }

    /// Returns the user whose request is held.
    pub fn hold(&self, method: &'static str, file: &'static str) -> String {
        self.hold_next(method, file);
        eventually("a request to hold", || self.state().trap.as_ref()?.caught.clone())
    }

    /// The request takes effect, however late it is.
    pub fn release(&self) {
        self.state().trap = None;
    }

    /// Stores an object under its whole path, as anybody who can write to the bucket may.
    pub fn put(&self, path: &str, contents: Vec<u8>) {
        self.state().objects.insert(path.into(), contents);
    }

    pub fn flip_a_bit_in(&self, file: &str) {
        *self
            .state()
            .objects
            .iter_mut()
            .find(|it| it.0.contains(file))
            .unwrap()
            .1
            .last_mut()
            .unwrap() ^= 1;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}

impl State {
    /// Returns whether the request is to be held.
    fn note(&mut self, request: (String, String, String)) -> bool {
        let (method, file, user) = &request;
        let is_caught = self.trap.as_mut().is_some_and(|trap| {
            let was_asked = |since: usize| self.requests[since..].iter().any(|it| it.1 == *file);
            let is_wanted =
                trap.method == method && file.starts_with(trap.file) && user.starts_with("node");
            is_wanted && trap.asked_since.is_none_or(was_asked) && trap.caught.is_none() && {
                trap.caught = Some(user.clone());
                true
            }
        });
        self.requests.push(request);
        is_caught
    }
}

fn tag(contents: &[u8]) -> String {
    format!("\"{:x}\"", xxh3_64(&contents[..contents.len().min(1 << 20)]))
}

fn serve(mut socket: &TcpStream, state: &Mutex<State>) -> io::Result<()> {
    let mut reader = BufReader::new(socket);
    loop {
        let mut lines =
            reader.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty());
        let Some(line) = lines.next() else { return Ok(()) };
        let header =
            |it: String| it.split_once(": ").map(|(name, it)| (name.to_lowercase(), it.to_owned()));
        let headers: BTreeMap<_, _> = lines.filter_map(header).collect();
        let mut body = vec![0; headers.get("content-length").map_or(0, |it| it.parse().unwrap())];
        reader.read_exact(&mut body)?;
        let [method, path, ..] = line.split(' ').collect::<Vec<_>>()[..] else { return Ok(()) };
        let user = headers["authorization"].split(['=', '/']).nth(1).unwrap();
        let request = (method.into(), path.rsplit('/').next().unwrap().into(), user.into());
        if state.lock().unwrap().note(request) {
            eventually("its release", || state.lock().unwrap().trap.is_none().then_some(()));
        }
        let (status, more, body) =
            answer(&mut state.lock().unwrap().objects, (method, path), &headers, body);
        let head = format!(
            "HTTP/1.1 {status} X\r\nContent-Length: {}\r\n{more}Last-Modified: Fri, 01 Jan 2027 00:00:00 GMT\r\n\r\n",
            body.len()
        );
        socket.write_all(&[head.as_bytes(), &body].concat())?;
    }
}

/// The status, any further headers, and the body. Every prefix is listed as empty.
fn answer(
    objects: &mut BTreeMap<String, Vec<u8>>,
    (method, path): (&str, &str),
    headers: &BTreeMap<String, String>,
    body: Vec<u8>,
) -> (u16, String, Vec<u8>) {
    let (old, etag) = (objects.get(path), |contents: &[u8]| format!("ETag: {}\r\n", tag(contents)));
    let range = headers.get("range").and_then(|it| it.strip_prefix("bytes=")?.split_once('-'));
    let fails = headers.contains_key("if-none-match") && old.is_some()
        || headers.get("if-match").is_some_and(|it| old.is_none_or(|old| *it != tag(old)));
    match (method, old, range) {
        ("PUT", ..) if fails => (412, String::new(), Vec::new()),
        ("PUT", ..) => {
            let etag = etag(&body);
            objects.insert(path.into(), body);
            (200, etag, Vec::new())
        }
        _ if path.contains('?') => {
            (200, String::new(), "<ListBucketResult></ListBucketResult>".into())
        }
        (_, None, _) => (404, String::new(), Vec::new()),
        (_, Some(all), None) => (200, etag(all), all.clone()),
        (_, Some(all), Some((first, last))) => {
            let more =
                format!("{}Content-Range: bytes {first}-{last}/{}\r\n", etag(all), all.len());
            (206, more, all[first.parse().unwrap()..=last.parse().unwrap()].into())
        }
    }
}
