//! A minimal HTTP/1.1 server: one `GET` for each connection, over TLS if the node has it.
//!
//! Anyone may reach the port, so threads, bytes and time are all capped.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::{IpAddr, TcpListener, TcpStream},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use tallyport_tls::Tunnel;

/// Further connections are closed unanswered.
const MAX_CONNECTIONS: usize = 64;
/// A connection whose request is longer than this, or slower than `TIMEOUT`, is closed too.
const MAX_REQUEST_BYTES: usize = 16 << 10;
const MAX_HEADERS: usize = 64;
const TIMEOUT: Duration = Duration::from_secs(5);
/// How soon to accept again after running out of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub struct Request<'a> {
    /// The path and the query.
    pub url: &'a str,
    pub authorization: Option<&'a str>,
    /// The `Host` header.
    pub host: Option<&'a [u8]>,
    /// The `Accept` header.
    pub accept: &'a str,
    pub caller: Caller,
}

/// What the connection shows of whoever made it.
#[derive(Clone, Copy)]
pub struct Caller {
    pub address: IpAddr,
    pub has_certificate: bool,
}

pub struct Reply {
    pub status: u16,
    pub content_type: &'static str,
    pub body: String,
    /// The room that a large body was given. It is dropped once the body has been sent.
    pub room: Option<Box<dyn Send>>,
}

impl Reply {
    pub fn found(content_type: &'static str, body: impl Into<String>) -> Reply {
        Reply { status: 200, content_type, body: body.into(), room: None }
    }

    pub fn text(status: u16, body: impl Into<String>) -> Reply {
        Reply { status, content_type: "text/plain; charset=utf-8", body: body.into(), room: None }
    }

    fn render(&self) -> String {
        let Reply { status, content_type, body, .. } = self;
        let challenge = match status {
            401 => "WWW-Authenticate: Basic realm=\"Tallyport\"\r\n",
            _ => "",
        };
        format!(
            "HTTP/1.1 {status} \r\n{challenge}Content-Type: {content_type}\r\nContent-Length: {}\r\n\
             Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\nConnection: close\r\n\r\n{body}",
            body.len()
        )
    }
}

/// Calls `respond` for each request, on a thread of its own, for as long as the process lives.
/// `begin_tls` gives each connection its TLS, if the port speaks it.
pub fn serve(
    listener: TcpListener,
    begin_tls: impl Fn() -> io::Result<Option<Tunnel>> + Send + 'static,
    respond: impl Fn(&Request) -> Reply + Send + Sync + 'static,
) -> io::Result<()> {
    let respond = Arc::new(respond);
    let accept = move || {
        for stream in listener.incoming() {
            match (stream, begin_tls()) {
                (Ok(stream), Ok(tunnel)) if Arc::strong_count(&respond) <= MAX_CONNECTIONS => {
                    let respond = respond.clone();
                    let thread = thread::Builder::new().name("http".into());
                    _ = thread.spawn(move || exchange(stream, tunnel, &*respond));
                }
                (Ok(_), _) => {}
                (Err(_), _) => thread::sleep(ACCEPT_RETRY_DELAY),
            }
        }
    };
    thread::Builder::new().name("http".into()).spawn(accept).map(drop)
}

fn exchange(
    mut stream: TcpStream,
    mut tunnel: Option<Tunnel>,
    respond: impl Fn(&Request) -> Reply,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    let address = stream.peer_addr()?.ip();
    let (began, mut received, mut buffer) = (Instant::now(), Vec::new(), [0; 4096]);
    let reply = loop {
        if received.len() > MAX_REQUEST_BYTES || began.elapsed() > TIMEOUT {
            return Ok(());
        }
        received.extend_from_slice(match &mut tunnel {
            Some(tunnel) => tunnel.read(&mut buffer, &mut stream)?,
            None => match stream.read(&mut buffer)? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                count => &buffer[..count],
            },
        });
        let has_certificate = tunnel.as_ref().is_some_and(Tunnel::has_certificate);
        if let Some(reply) = reply_to(&received, Caller { address, has_certificate }, &respond) {
            break reply;
        }
    };
    let text = reply.render();
    match &mut tunnel {
        Some(tunnel) => match tunnel.write(text.as_bytes(), &mut stream)? {
            written if written == text.len() => tunnel.close(&mut stream),
            _ => Err(ErrorKind::TimedOut.into()),
        },
        None => stream.write_all(text.as_bytes()),
    }
}

/// `None` while the request is incomplete.
fn reply_to(received: &[u8], caller: Caller, respond: impl Fn(&Request) -> Reply) -> Option<Reply> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut request = httparse::Request::new(&mut headers);
    match request.parse(received) {
        Ok(status) if status.is_partial() => None,
        Ok(_) if request.method == Some("GET") => {
            let header = |name| {
                let mut headers = request.headers.iter();
                Some(headers.find(|header| header.name.eq_ignore_ascii_case(name))?.value)
            };
            let text = |name| str::from_utf8(header(name)?).ok();
            Some(respond(&Request {
                url: request.path?,
                authorization: text("authorization"),
                accept: text("accept").unwrap_or_default(),
                host: header("host"),
                caller,
            }))
        }
        _ => Some(Reply::text(400, "send a GET\n")),
    }
}
