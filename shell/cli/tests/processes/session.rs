//! A stock client's connection, with commands and replies written as short text.

use std::fs;

use redis::{Connection, TlsCertificates, Value};

use crate::harness::{Cluster, TIMEOUT, eventually};

pub struct Session(pub Connection);

impl Session {
    pub fn open(host: &str) -> Session {
        Session::with_protocol(host, "resp2")
    }

    pub fn with_protocol(host: &str, protocol: &str) -> Session {
        let client = redis::Client::open(format!("redis://{host}/?protocol={protocol}")).unwrap();
        Session::through(&client)
    }

    /// Over TLS, and not yet logged in.
    pub fn stranger(cluster: &Cluster, node: usize) -> Session {
        let root_cert = Some(fs::read(cluster.path("certs/ca.crt")).unwrap());
        let url = format!("rediss://{}", cluster.host(node));
        let certificates = TlsCertificates { client_tls: None, root_cert };
        Session::through(&redis::Client::build_with_tls(url, certificates).unwrap())
    }

    /// Waits until the node accepts `login`, which is a user and a password.
    pub fn log_in(cluster: &Cluster, node: usize, login: &str) -> Session {
        eventually("a login", || {
            let mut session = Session::stranger(cluster, node);
            (session.send(&format!("AUTH {login}")) == "OK").then_some(session)
        })
    }

    pub fn admin(cluster: &Cluster, node: usize) -> Session {
        Session::log_in(cluster, node, &format!("admin {}", admin_password(cluster)))
    }

    /// Waits for the server to hang up.
    pub fn expect_end(mut self) {
        let error = self.0.recv_response().expect_err("nothing was asked");
        assert!(!error.is_timeout(), "the connection stayed open");
    }

    fn through(client: &redis::Client) -> Session {
        let connection = eventually("a connection", || client.get_connection().ok());
        connection.set_read_timeout(Some(TIMEOUT)).unwrap();
        Session(connection)
    }

    /// Sends commands, separated by `;`, once. Returns the last one's reply.
    pub fn send(&mut self, commands: &str) -> String {
        let replies = commands.split(';').map(|command| {
            let mut packed = redis::Cmd::new();
            packed.arg(command.split_whitespace().collect::<Vec<_>>());
            self.0.send_packed_command(&packed.get_packed_command()).unwrap();
            render(&self.0.recv_response().unwrap())
        });
        replies.fold(String::new(), |_, reply| reply)
    }

    /// Sends one command, once. Returns `None` if the connection fails instead of answering.
    pub fn try_send(&mut self, command: &str) -> Option<String> {
        let mut packed = redis::Cmd::new();
        packed.arg(command.split_whitespace().collect::<Vec<_>>());
        self.0.send_packed_command(&packed.get_packed_command()).ok()?;
        Some(render(&self.0.recv_response().ok()?))
    }

    /// Like `send`, but does as the server asks if it is starved of CPU: tries again where that is safe.
    pub fn ask(&mut self, commands: &str) -> String {
        let has_id =
            ["TXN ", "TXID ", "OUTCOME ", "ACL "].iter().any(|word| commands.contains(word));
        eventually("a final reply", || {
            let reply = self.send(commands);
            (!(had_no_effect(&reply) || has_id && reply.starts_with("-UNKNOWN"))).then_some(reply)
        })
    }

    /// An expected error matches any that begins with it.
    #[track_caller]
    pub fn expect(&mut self, commands: &str, expected: &str) {
        let reply = self.ask(commands);
        let matches = reply == expected || expected.starts_with('-') && reply.starts_with(expected);
        assert!(matches, "{commands:.200}\n  answered {reply:.200}\n  expected {expected:.200}");
    }
}

pub fn admin_password(cluster: &Cluster) -> String {
    fs::read_to_string(cluster.path("certs/admin.password")).unwrap().trim_end().to_owned()
}

pub fn had_no_effect(reply: &str) -> bool {
    reply.starts_with("-UNAVAILABLE") || reply.starts_with("-OVERLOADED")
}

/// Strings are bare, integers begin with `:` and errors with `-`. A map reads as its array would.
fn render(reply: &Value) -> String {
    match reply {
        Value::Nil => "nil".into(),
        Value::Okay => "OK".into(),
        Value::Int(integer) => format!(":{integer}"),
        Value::SimpleString(text) | Value::VerbatimString { text, .. } => text.clone(),
        Value::BulkString(bytes) => String::from_utf8_lossy(bytes).into(),
        Value::ServerError(error) => format!("-{} {}", error.code(), error.details().unwrap_or("")),
        Value::Array(items) => {
            format!("[{}]", items.iter().map(render).collect::<Vec<_>>().join(" "))
        }
        Value::Map(pairs) => render(&Value::Array(
            pairs.iter().flat_map(|(key, value)| [key.clone(), value.clone()]).collect(),
        )),
        other => format!("{other:?}"),
    }
}
