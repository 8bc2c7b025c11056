//! `ACL`. Reading the users needs only this node's copy of them, and changing them is a call.

use tallyport_model::users::{KeyPattern, User};

use super::command::{Command, Keys, Run::Alone, subcommand};
use crate::{
    acl::rules::UserEdit,
    api::Call,
    client::{Awaited, Client},
    error::{Error, Result},
    resp::{Arguments, Replies},
};

pub const COMMANDS: &[Command] = &[Command::new("acl", -2, Keys::None, Alone(acl)).doc(
    "(WHOAMI | USERS | LIST | GETUSER username | SETUSER username [rule...] | DELUSER username...)",
    "Shows or changes the cluster's users.",
)];

fn acl(client: &mut Client, arguments: Arguments) -> Result {
    let (verb, rest) = subcommand(arguments);
    if verb != b"whoami" {
        client.access.require_admin()?;
    }
    let (users, replies) = (&client.access.policy().users.by_name, &mut client.replies);
    let text = |word| String::from_utf8_lossy(word).into_owned();
    match (&verb[..], rest.len()) {
        (b"whoami", 0) => replies.bulk_or_nil(client.access.user_name()),
        (b"users", 0) => list(users.keys(), replies),
        (b"list", 0) => list(users.iter().map(|(name, user)| line(name, user)), replies),
        (b"getuser", 1) => match users.get(&text(&rest[0])) {
            Some(user) => describe(user, replies),
            None => replies.nil(),
        },
        (b"setuser", 1..) => {
            let edit = UserEdit::set(&rest[0], rest.skip(1))?;
            client.call(Call::EditUsers(edit, client.access.sender()?), Awaited::SetUser)?;
        }
        (b"deluser", 1..) => {
            let edit = UserEdit::Delete(rest.iter().map(text).collect());
            client.call(Call::EditUsers(edit, client.access.sender()?), Awaited::DeleteUsers)?;
        }
        (b"whoami" | b"users" | b"list" | b"getuser" | b"setuser" | b"deluser", _) => {
            return Err(Error::arity(&format!("acl|{}", verb.escape_ascii())));
        }
        _ => return Err(Error::unknown_subcommand("ACL", &arguments[0])),
    }
    Ok(())
}

fn list(items: impl ExactSizeIterator<Item = impl AsRef<[u8]>>, replies: &mut Replies) {
    replies.array(items.len());
    items.for_each(|item| replies.bulk(item));
}

/// The rules that would make this user again.
fn line(name: &str, user: &User) -> String {
    let mut words = vec![format!("user {name}"), flags(user).join(" ")];
    words.extend(user.passwords.iter().map(|hash| format!("#{hash}")));
    words.extend(user.keys.iter().map(pattern));
    words.push(rights(user));
    words.join(" ")
}

fn describe(user: &User, replies: &mut Replies) {
    replies.map(6);
    replies.bulk("flags");
    list(flags(user).iter(), replies);
    replies.bulk("passwords");
    list(user.passwords.iter(), replies);
    replies.entry("commands", rights(user));
    let keys = user.keys.iter().filter(|it| !it.is_for_channels()).map(pattern);
    replies.entry("keys", keys.collect::<Vec<_>>().join(" "));
    let channels =
        crate::acl::channels::globs(user).map(|glob| format!("&{}", String::from_utf8_lossy(glob)));
    replies.entry("channels", channels.collect::<Vec<_>>().join(" "));
    replies.bulk("selectors");
    replies.array(0);
}

fn flags(user: &User) -> Vec<&'static str> {
    let state = if user.enabled { "on" } else { "off" };
    [state].into_iter().chain(user.needs_no_password.then_some("nopass")).collect()
}

fn rights(user: &User) -> String {
    let held =
        [(user.may_read, " +@read"), (user.may_write, " +@write"), (user.is_admin, " +@admin")];
    if held.iter().all(|(held, _)| *held) {
        return "+@all".into();
    }
    held.iter().filter(|(held, _)| *held).fold("-@all".into(), |text, (_, rule)| text + rule)
}

fn pattern(KeyPattern { glob, read, write }: &KeyPattern) -> String {
    let reach = match (read, write) {
        (true, true) => "~",
        (true, false) => "%R~",
        (false, true) => "%W~",
        (false, false) if glob.is_empty() => "resetchannels",
        (false, false) => "&",
    };
    format!("{reach}{}", String::from_utf8_lossy(glob))
}
