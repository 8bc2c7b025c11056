//! Encrypted backups, in the format of [age](https://age-encryption.org/v1).
//!
//! Each backup has a random [`Key`], to which each of its files, or each part of one, is encrypted. That key
//! is kept in the backup's [`KEY`] file, with the text of the user's `--key-file` as its passphrase. Its public
//! half is stored nowhere, so nobody can make a file that passes for one of the backup's.

#![expect(deprecated, reason = "to break X25519, even a quantum computer needs the public key")]

use std::{
    fs::File,
    io::{Read, Write},
    iter::once,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use age::{
    DecryptError, Decryptor, Encryptor, scrypt,
    secrecy::{ExposeSecret, SecretString},
    x25519,
};
use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};

use super::{
    crew::random,
    store::{Store, Superseded},
};

/// The file that holds a backup's key.
pub const KEY: &str = "key.age";
/// How every encrypted file begins.
const MAGIC: &[u8] = b"age-encryption.org/";
/// How the secret and the public line of a file from `age-keygen` begin.
const AGE_SECRET: &str = "AGE-SECRET-KEY-";
const AGE_PUBLIC: &str = "age1";
const MAX_KEY_FILE_BYTES: u64 = 64 << 10;
/// A shorter passphrase may be guessed, so each guess is made to cost more.
const LONG_PASSPHRASE: usize = 20;
/// The work factors of scrypt. These take 32 MiB for a tenth of a second, and 256 MiB for about one.
const WORK_FOR_LONG: u8 = 15;
const WORK_FOR_SHORT: u8 = 18;
/// A key that was encrypted again by the `age` program may ask for more.
const MAX_WORK: u8 = 22;

#[derive(clap::Args)]
pub struct KeyFile {
    /// A file that holds the secret with which the backup is encrypted, such as the output of
    /// `openssl rand -base64 32`
    #[arg(long, value_name = "FILE", help_heading = "Security")]
    key_file: Option<PathBuf>,
    /// A pipe can be read only once.
    #[arg(skip)]
    passphrase: OnceLock<Passphrase>,
}

/// The secret in a key file.
#[derive(Clone)]
struct Passphrase {
    secret: SecretString,
    /// Why the file may be the wrong key although it looks like the right one.
    caveat: Option<&'static str>,
}

/// What encrypts the files of one backup.
#[derive(Clone)]
pub struct Key(x25519::Identity, x25519::Recipient);

impl KeyFile {
    /// Gives a store the key of the backup that it holds.
    pub fn unlock(&self, store: Store) -> Result<Store> {
        let Some(path) = &self.key_file else { return Ok(store) };
        let Passphrase { secret, caveat } = self.passphrase(path)?;
        let wrapped = store.read(KEY)?.with_context(|| {
            format!("{store} has no {KEY}, so it is no encrypted backup; leave out --key-file if it is a plain one")
        })?;
        let key = Key::unwrap(&wrapped, secret).map_err(|error| match error {
            DecryptError::DecryptionFailed | DecryptError::NoMatchingKeys => {
                anyhow!(
                    "--key-file {} is the wrong key for this backup, or its {KEY} is damaged{}",
                    path.display(),
                    caveat.map(|it| format!("; {it}")).unwrap_or_default()
                )
            }
            _ => anyhow!("{store}/{KEY} is damaged or cut short"),
        })?;
        Ok(store.with_key(Some(key)))
    }

    /// The same, for a store that is given a new key if it is empty.
    pub fn unlock_or_create(&self, store: Store) -> Result<Store> {
        let Some(path) = &self.key_file else { return Ok(store) };
        let passphrase = self.passphrase(path)?;
        if store.prepare()? && store.read(KEY)?.is_none() {
            let key = Key::new(x25519::Identity::generate());
            match store.replace(KEY, None, random() as u32, &key.wrap(passphrase.secret)?) {
                Ok(_) => return Ok(store.with_key(Some(key))),
                Err(error) if error.is::<Superseded>() => {}
                Err(error) => return Err(error),
            }
        }
        self.unlock(store)
    }

    fn passphrase(&self, path: &Path) -> Result<Passphrase> {
        let passphrase =
            self.passphrase.get().cloned().map_or_else(|| read_passphrase(path), Ok)?;
        Ok(self.passphrase.get_or_init(|| passphrase).clone())
    }
}

impl Key {
    fn new(identity: x25519::Identity) -> Key {
        let recipient = identity.to_public();
        Key(identity, recipient)
    }

    /// Reads the text of an age identity.
    pub fn parse(text: &str) -> Option<Key> {
        text.trim().parse().ok().map(Key::new)
    }

    /// The secret itself.
    pub fn to_text(&self) -> String {
        self.0.to_string().expose_secret().to_owned()
    }

    fn wrap(&self, passphrase: SecretString) -> Result<Vec<u8>> {
        let is_long = passphrase.expose_secret().len() >= LONG_PASSPHRASE;
        if !is_long {
            eprintln!(
                "warning: so short a key may be guessed; `openssl rand -base64 32` makes a good one"
            );
        }
        let mut recipient = scrypt::Recipient::new(passphrase);
        recipient.set_work_factor(if is_long { WORK_FOR_LONG } else { WORK_FOR_SHORT });
        Ok(age::encrypt(&recipient, format!("{}\n", self.to_text()).as_bytes())?)
    }

    fn unwrap(wrapped: &[u8], passphrase: SecretString) -> Result<Key, DecryptError> {
        let mut identity = scrypt::Identity::new(passphrase);
        identity.set_max_work_factor(MAX_WORK);
        let text = age::decrypt(&identity, wrapped)?;
        str::from_utf8(&text).ok().and_then(Key::parse).ok_or(DecryptError::InvalidHeader)
    }

    pub fn encrypt(&self, contents: &[u8]) -> Result<Vec<u8>> {
        let encrypted = Vec::with_capacity(contents.len() + contents.len() / 4000 + 512);
        let mut writer = Encryptor::with_recipients(once(&self.1 as _))?.wrap_output(encrypted)?;
        writer.write_all(contents)?;
        Ok(writer.finish()?)
    }

    /// Returns `None` if any byte has been changed, added or lost.
    pub fn decrypt(&self, encrypted: &[u8]) -> Option<Vec<u8>> {
        let mut reader =
            Decryptor::new_buffered(encrypted).ok()?.decrypt(once(&self.0 as _)).ok()?;
        let mut contents = Vec::with_capacity(encrypted.len());
        reader.read_to_end(&mut contents).ok()?;
        Some(contents)
    }
}

pub fn is_encrypted(contents: &[u8]) -> bool {
    contents.starts_with(MAGIC)
}

fn read_passphrase(path: &Path) -> Result<Passphrase> {
    let read = || {
        let mut bytes = Vec::new();
        File::open(path)?.take(MAX_KEY_FILE_BYTES + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() as u64 <= MAX_KEY_FILE_BYTES, "it is over 64 KiB, so it is no key");
        Ok(Passphrase { secret: passphrase_in(&bytes)?.into(), caveat: caveat_of(&bytes) })
    };
    read().with_context(|| format!("cannot use --key-file {}", path.display()))
}

fn caveat_of(bytes: &[u8]) -> Option<&'static str> {
    match text_of(bytes) {
        None => Some(
            "the file is neither UTF-8 nor UTF-16 with a byte-order mark, so it was read as bytes; \
             if it is text, save it in the encoding that it had when the backup was made",
        ),
        Some(text) => (!text.trim_start_matches('\u{feff}').is_ascii()).then_some(
            "the file has characters outside ASCII; if it had another encoding, such as Latin-1, \
             when the backup was made, save it in that again",
        ),
    }
}

/// The secret in a key file. It stays the same however an editor or a shell saves the file.
fn passphrase_in(bytes: &[u8]) -> Result<String> {
    let Some(text) = text_of(bytes) else {
        // These may be text in an unknown encoding. Random bytes lose next to nothing by the trimming.
        let lines = bytes.trim_ascii().split(|&it| it == b'\n').map(<[u8]>::trim_ascii);
        return Ok(BASE64_STANDARD.encode(Vec::from_iter(lines).join(&b'\n')));
    };
    ensure!(
        !text.contains('\0'),
        "its text has zero bytes, as UTF-16 without a byte-order mark has; save it as UTF-8"
    );
    let lines = text.trim_start_matches('\u{feff}').trim().lines().map(str::trim);
    if let Some(identity) = lines.clone().find(|it| it.starts_with(AGE_SECRET)) {
        return Ok(identity.into());
    }
    match Vec::from_iter(lines)[..] {
        [] => bail!("it is empty"),
        [line] if line.starts_with(AGE_PUBLIC) && line.parse::<x25519::Recipient>().is_ok() => {
            bail!("it holds a public key; give the file that has the secret one")
        }
        ref lines => Ok(lines.join("\n")),
    }
}

/// Windows saves text as UTF-16 too, after a mark that says so.
fn text_of(bytes: &[u8]) -> Option<String> {
    let (units, unit): (_, fn([u8; 2]) -> u16) = match bytes.as_chunks() {
        ([[0xff, 0xfe], units @ ..], []) => (units, u16::from_le_bytes),
        ([[0xfe, 0xff], units @ ..], []) => (units, u16::from_be_bytes),
        _ => return String::from_utf8(bytes.into()).ok(),
    };
    char::decode_utf16(units.iter().map(|&it| unit(it))).collect::<Result<_, _>>().ok()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const SECRET: &str = "Zm9yIHRoZSB0ZXN0cyBvZiBlbmNyeXB0aW9uIG9ubHk=";

    fn key_file(directory: &Path, contents: impl AsRef<[u8]>) -> KeyFile {
        fs::write(directory.join("secret"), contents).unwrap();
        KeyFile { key_file: Some(directory.join("secret")), passphrase: OnceLock::new() }
    }

    fn complaint<T>(result: Result<T>) -> String {
        format!("{:#}", result.err().expect("it is refused"))
    }

    #[test]
    fn a_key_is_the_same_however_it_was_saved() {
        for text in ["a b\nc", "a b\nc\n", "a b\r\nc\r\n", "\u{feff}a b\r\nc", " a b \nc\n\n"] {
            assert_eq!(passphrase_in(text.as_bytes()).unwrap(), "a b\nc");
            let units = || "\u{feff}".encode_utf16().chain(text.encode_utf16());
            for bytes in [u16::to_le_bytes, u16::to_be_bytes] {
                assert_eq!(
                    passphrase_in(&Vec::from_iter(units().flat_map(bytes))).unwrap(),
                    "a b\nc"
                );
            }
        }
        let key = Key::new(x25519::Identity::generate());
        let file = format!("# created: today\r\n# public key: {}\r\n{}\r\n", key.1, key.to_text());
        assert_eq!(passphrase_in(file.as_bytes()).unwrap(), key.to_text());
        assert!(complaint(passphrase_in(format!("{}\n", key.1).as_bytes())).contains("public key"));
        assert!(complaint(passphrase_in(b"\xef\xbb\xbf\r\n")).contains("empty"));
        assert!(complaint(read_passphrase(Path::new("/dev/zero"))).contains("64 KiB"));
    }

    #[test]
    fn a_key_in_an_unknown_encoding_is_the_same_with_any_line_endings() {
        let key = passphrase_in(b"p\xe4 b\nc\n").unwrap();
        for same in [&b"p\xe4 b\r\nc\r\n"[..], b"p\xe4 b\nc", b" p\xe4 b \nc\n\n"] {
            assert_eq!(passphrase_in(same).unwrap(), key);
        }
        for other in [&b"p\xe5 b\nc\n"[..], b"p\xe4b\nc\n", b"p\xe4 bc\n", b"p\xe4 b\nc\0"] {
            assert_ne!(passphrase_in(other).unwrap(), key);
        }
    }

    /// An expected failure: journal/bugs/backups/key-file-encodings.md says why.
    #[test]
    #[should_panic(expected = "it is another key")]
    fn a_key_in_unmarked_utf16_is_the_same_with_any_line_endings() {
        let key = |text: &str| {
            passphrase_in(&Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap()
        };
        assert!(key("p\u{e4}ss\n") == key("p\u{e4}ss\r\n"), "it is another key");
    }

    #[test]
    fn a_key_in_another_encoding_is_refused_with_the_cause() {
        let directory = tempfile::tempdir().unwrap();
        let open = |name: &str, key: &[u8]| {
            let store = Store::open(directory.path().join(name)).unwrap();
            key_file(directory.path(), key).unlock_or_create(store)
        };
        let (utf8, latin1) = (format!("\u{e4}{SECRET}"), [b"\xe4", SECRET.as_bytes()].concat());
        open("utf8", utf8.as_bytes()).unwrap();
        open("latin1", &latin1).unwrap();
        assert!(complaint(open("utf8", &latin1)).contains("read as bytes"));
        assert!(complaint(open("latin1", utf8.as_bytes())).contains("outside ASCII"));
        assert!(complaint(open("utf8", SECRET.as_bytes())).ends_with("is damaged"));
        for bytes in [u16::to_le_bytes, u16::to_be_bytes] {
            let unmarked = Vec::from_iter(SECRET.encode_utf16().flat_map(bytes));
            assert!(complaint(open("new", &unmarked)).contains("without a byte-order mark"));
        }
    }

    #[test]
    fn a_store_hides_its_files_and_refuses_any_that_has_changed() {
        let directory = tempfile::tempdir().unwrap();
        let (path, right) = (directory.path().join("backup"), key_file(directory.path(), SECRET));
        let open = || Store::open(path.clone()).unwrap();
        let store = right.unlock_or_create(open()).unwrap();
        assert!(store.prepare().unwrap(), "a key alone is no backup");
        store.write("whole", b"gold").unwrap();
        let places =
            store.write_parts("parts", &[b"gold".into(), Vec::new(), b"gems".into()]).unwrap();
        let first = store.replace("replaced", None, 1, b"gold").unwrap();
        store.replace("replaced", Some(&first), 1, b"gems").unwrap();
        assert!(store.replace("replaced", Some(&first), 1, b"more").is_err());

        let store = right.unlock_or_create(open()).unwrap();
        let second = store.read_version("replaced").unwrap().unwrap();
        assert_eq!(second.contents, b"gems");
        store.replace("replaced", Some(&second), 1, b"more").unwrap();
        assert_eq!(store.read("whole").unwrap().unwrap(), b"gold");
        assert_eq!(store.read_parts("parts", &places[1..]).unwrap().unwrap(), [&b""[..], b"gems"]);
        for name in ["whole", "parts"] {
            let stored = fs::read(path.join(name)).unwrap();
            assert!(!stored.windows(4).any(|it| it == b"gold"));
            let changed = (0..stored.len())
                .map(|at| [&stored[..at], &[stored[at] ^ 1], &stored[at + 1..]].concat());
            for bytes in changed.chain([stored[..stored.len() - 1].into(), b"gold".into()]) {
                fs::write(path.join(name), bytes).unwrap();
                let read = if name == "whole" {
                    store.read(name).map(drop)
                } else {
                    store.read_parts(name, &places).map(drop)
                };
                assert!(complaint(read).contains("damaged"));
            }
        }
        assert!(complaint(open().read("replaced")).contains("give --key-file"));
        let wrong = key_file(directory.path(), &SECRET[1..]);
        assert!(complaint(wrong.unlock_or_create(open())).contains("wrong key"));
    }

    #[test]
    fn a_key_from_a_pipe_resumes_a_backup_and_begins_it_again() {
        let directory = tempfile::tempdir().unwrap();
        let open = || Store::open(directory.path().join("backup")).unwrap();
        let first = key_file(directory.path(), SECRET).unlock_or_create(open()).unwrap();
        first.write("page", b"gold").unwrap();

        let (pipe, mut writer) = std::io::pipe().unwrap();
        writer.write_all(SECRET.as_bytes()).unwrap();
        drop(writer);
        let path = format!("/dev/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&pipe));
        let piped = KeyFile { key_file: Some(path.into()), passphrase: OnceLock::new() };
        for _ in 0..2 {
            let store = piped.unlock_or_create(open()).unwrap();
            assert_eq!(store.read("page").unwrap().unwrap(), b"gold");
        }
    }

    /// The manual tells operators to open them so.
    #[test]
    fn a_pack_is_age_files_that_each_begin_with_the_formats_line() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("backup");
        let store = Store::open(path.clone()).unwrap();
        let store = key_file(directory.path(), SECRET).unlock_or_create(store).unwrap();
        store.write_parts("pack", &[b"gold".into(), b"gems".into()]).unwrap();
        store.write("page", b"swords").unwrap();

        let [wrapped, pack, page] =
            [KEY, "pack", "page"].map(|name| fs::read(path.join(name)).unwrap());
        let text = age::decrypt(&scrypt::Identity::new(SECRET.into()), &wrapped).unwrap();
        let identity: x25519::Identity = str::from_utf8(&text).unwrap().trim().parse().unwrap();
        assert_eq!(age::decrypt(&identity, &page).unwrap(), b"swords");
        let starts =
            (0..pack.len()).filter(|&at| pack[at..].starts_with(b"age-encryption.org/v1\n"));
        let edges = Vec::from_iter(starts.chain([pack.len()]));
        let open = |it: &[usize]| age::decrypt(&identity, &pack[it[0]..it[1]]).unwrap();
        assert_eq!(Vec::from_iter(edges.windows(2).map(open)), [b"gold", b"gems"]);
    }

    #[test]
    fn a_plain_backup_is_not_taken_for_an_encrypted_one() {
        let directory = tempfile::tempdir().unwrap();
        let key_file = key_file(directory.path(), SECRET);
        let store = Store::open(directory.path().into()).unwrap();
        assert!(complaint(key_file.unlock_or_create(store)).contains("no encrypted backup"));
        assert!(!directory.path().join(KEY).exists());
    }
}
