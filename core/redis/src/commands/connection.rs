//! The handshakes that clients expect of a standalone Redis 7, and logging in.

use tallyport_model::{Blob, users::DEFAULT_USER};

use super::{
    command::{
        Command, Keys,
        Run::{Alone, Constant, Control},
    },
    server::REDIS_VERSION,
    snapshots,
};
use crate::{
    acl::{Access, NOT_LOGGED_IN, rules::Password},
    api::Call,
    client::{Awaited, Client, Greeting, Login, modes::Modes, multi::Block},
    error::{Error, Limit, Result, SYNTAX, quote},
    limits::{MAX_CREDENTIAL_BYTES, MAX_FAILED_LOGINS, MAX_KEY_BYTES},
    plan::Plan,
    reply::ReplyFormat,
    resp::{Arguments, Protocol, integer, is},
};

pub const COMMANDS: &[Command] = &[
    Command::new("ping", -1, Keys::None, Constant(ping))
        .doc("[message]", "Answers PONG, or the message."),
    Command::new("echo", 2, Keys::None, Constant(ping)).doc("message", "Answers the message."),
    Command::new("select", 2, Keys::None, Constant(select))
        .doc("index", "Selects database 0, the only one."),
    Command::new("hello", -1, Keys::None, Alone(hello)).doc(
        "[protover [AUTH username password] [SETNAME name]]",
        "Chooses RESP2 or RESP3, and describes the server.",
    ),
    Command::new("auth", -2, Keys::None, Alone(auth)).doc("[username] password", "Logs in."),
    Command::new("reset", 1, Keys::None, Control(|client, _| reset(client)))
        .doc("", "Makes the connection as it was when new."),
    Command::new("quit", -1, Keys::None, Control(quit)).doc("", "Closes the connection."),
];

/// The commands that need no user.
pub const BEFORE_LOGIN: [&str; 4] = ["auth", "hello", "quit", "reset"];

fn ping(arguments: Arguments, _: &mut Plan) -> Result<ReplyFormat> {
    match arguments.len() {
        0 => Ok(ReplyFormat::Pong),
        1 => Ok(ReplyFormat::Echo(arguments[0].into())),
        _ => Err(Error::arity("ping")),
    }
}

fn select(arguments: Arguments, _: &mut Plan) -> Result<ReplyFormat> {
    match integer(&arguments[0])? {
        0 => Ok(ReplyFormat::Ok),
        _ => Err("ERR DB index is out of range".into()),
    }
}

/// Changes nothing unless every option is good.
fn hello(client: &mut Client, arguments: Arguments) -> Result {
    let mut words = arguments.iter();
    let protocol = match words.next().map(integer) {
        None => client.replies.protocol,
        Some(Ok(2)) => Protocol::Resp2,
        Some(Ok(3)) => Protocol::Resp3,
        Some(Ok(_)) => return Err("NOPROTO unsupported protocol version".into()),
        Some(Err(_)) => return Err("ERR Protocol version is not an integer or out of range".into()),
    };
    let (mut greeting, mut credentials) = (Greeting { protocol, name: client.name.clone() }, None);
    while let Some(option) = words.next() {
        match words.next() {
            Some(user) if is(option, "AUTH") && words.len() > 0 => {
                credentials = words.next().map(|password| (user, password));
            }
            Some(name) if is(option, "SETNAME") => greeting.name = printable("Client names", name)?,
            _ => return Err(format!("ERR Syntax error in HELLO option {}", quote(option)).into()),
        }
    }
    match credentials {
        Some((user, password)) => log_in(client, user, password, Some(greeting)),
        None if client.access.user_name().is_none() => Err(NOT_LOGGED_IN.into()),
        None => greet(client, greeting),
    }
}

fn greet(client: &mut Client, Greeting { protocol, name }: Greeting) -> Result {
    client.set_name(name);
    let replies = &mut client.replies;
    replies.protocol = protocol;
    replies.map(7);
    replies.entry("server", "redis");
    replies.entry("version", REDIS_VERSION);
    replies.bulk("proto");
    replies.integer(protocol as i64);
    replies.bulk("id");
    replies.integer(client.id as i64);
    replies.entry("mode", if client.is_cluster_mode { "cluster" } else { "standalone" });
    replies.entry("role", "master");
    replies.bulk("modules");
    replies.array(0);
    Ok(())
}

fn auth(client: &mut Client, arguments: Arguments) -> Result {
    match arguments.len() {
        1 if client.access.policy().admit(DEFAULT_USER, None).is_some() => {
            Err("ERR AUTH <password> called without any password configured for the default \
                 user. Are you sure your configuration is correct?"
                .into())
        }
        1 => log_in(client, DEFAULT_USER.as_bytes(), &arguments[0], None),
        2 => log_in(client, &arguments[0], &arguments[1], None),
        _ => Err(SYNTAX.into()),
    }
}

fn log_in(client: &mut Client, user: &[u8], password: &[u8], greeting: Option<Greeting>) -> Result {
    let login = Login { user: String::from_utf8_lossy(user).into_owned(), greeting };
    let known = client.access.policy().enabled(&login.user);
    // No user has so long a name or password, and neither may wait in memory to be checked.
    let is_too_long = user.len().max(password.len()) > MAX_CREDENTIAL_BYTES;
    if is_too_long || known.is_some_and(|user| user.needs_no_password) {
        return conclude(client, login, Ok(None));
    }
    // The node is asked even about an unknown user, so that the time taken does not give it away.
    let hashes = known.map(|user| user.passwords.clone()).unwrap_or_default();
    let call = Call::Verify { password: Password(password.into()), hashes };
    client.call(call, Awaited::LogIn(Box::new(login)))
}

/// Finishes `AUTH` or `HELLO`, given the hash that the password was found to have.
pub fn conclude(client: &mut Client, login: Login, proven: Result<Option<String>>) -> Result {
    let result = proven.and_then(|proven| client.access.log_in(login.user.clone(), proven));
    client.replies.audit.note_login(&login.user, result.is_ok());
    result.inspect_err(|_| {
        client.failed_logins += 1;
        client.closing |= client.failed_logins == MAX_FAILED_LOGINS;
    })?;
    match login.greeting {
        Some(greeting) => greet(client, greeting),
        None => client.ok(),
    }
}

/// A name that can stand in `CLIENT INFO`'s line.
pub fn printable(what: &str, name: &[u8]) -> Result<Blob> {
    if name.len() > MAX_KEY_BYTES {
        Err(Limit::Name.into())
    } else if name.iter().all(u8::is_ascii_graphic) {
        Ok(name.into())
    } else {
        Err(format!("ERR {what} cannot contain spaces, newlines or special characters.").into())
    }
}

pub fn reset(client: &mut Client) -> Result {
    if !client.subscriptions.is_empty() {
        let topics = client.subscriptions.iter().cloned().collect();
        return client.call(Call::Subscriptions { topics, is_adding: false }, Awaited::Reset);
    }
    client.block = Block::default();
    let logins = client.access.logins.wrapping_add(1);
    client.access = Access::new(client.access.policy().clone());
    client.access.logins = logins;
    client.replies.audit.user = None;
    client.name = Blob::default();
    client.sees_one_node = false;
    (client.is_unordered, client.has_lowered_priority) = (false, false);
    client.modes = Modes::default();
    client.replies.unmute();
    client.replies.protocol = Protocol::Resp2;
    client.replies.status("RESET");
    snapshots::release(client)
}

fn quit(client: &mut Client, _: Arguments) -> Result {
    client.closing = true;
    client.ok()
}
