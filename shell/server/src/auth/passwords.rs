//! Passwords: Argon2id hashes to store, and a cache of the passwords already verified.
//!
//! A hash takes tens of milliseconds by design, and a game server opens hundreds of connections at
//! once. So a password that has matched is remembered, as a digest under a key that dies with the
//! process, and is recognised from then on in about a microsecond.

use std::{
    collections::HashMap,
    sync::{LazyLock, RwLock},
};

use argon2::{
    Argon2,
    password_hash::{PasswordHasher, PasswordVerifier, phc::PasswordHash},
};
use aws_lc_rs::{hmac, rand};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use tallyport_redis::{
    Hasher, Password,
    limits::{MAX_PASSWORDS, MAX_USERS},
};

/// How every hash begins: 19 MiB and two passes. No other cost is accepted from a client.
const SCHEME: &str = "$argon2id$v=19$m=19456,t=2,p=1$";
/// With this many cached, most belong to passwords that are gone, and the cache is cleared.
const MAX_CACHED: usize = 2 * MAX_USERS * MAX_PASSWORDS;

/// Hashes passwords with Argon2id.
pub struct Argon;

impl Hasher for Argon {
    fn hash(&self, password: &Password) -> String {
        Argon2::default().hash_password(&password.0).expect("the system has entropy").to_string()
    }

    fn verify(&self, password: &Password, hash: &str) -> bool {
        PasswordHash::new(hash)
            .is_ok_and(|hash| Argon2::default().verify_password(&password.0, &hash).is_ok())
    }

    fn is_hash(&self, text: &str) -> bool {
        text.starts_with(SCHEME)
            && PasswordHash::new(text).is_ok_and(|parsed| parsed.hash.is_some())
    }
}

/// Returns a random password, and its hash.
pub fn new_password() -> (String, String) {
    let password = BASE64_URL_SAFE_NO_PAD.encode(entropy::<24>());
    let hash = Argon.hash(&Password(password.as_bytes().into()));
    (password, hash)
}

fn entropy<const BYTES: usize>() -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    rand::fill(&mut bytes).expect("the system has entropy");
    bytes
}

/// For each hash that a password has matched, that password's digest.
#[derive(Default)]
pub struct PasswordCache(RwLock<HashMap<String, hmac::Tag>>);

static KEY: LazyLock<hmac::Key> =
    LazyLock::new(|| hmac::Key::new(hmac::HMAC_SHA256, &entropy::<32>()));

impl PasswordCache {
    /// Returns the hash that this password has matched before, in about a microsecond.
    pub fn lookup(&self, password: &Password, hashes: &[String]) -> Option<String> {
        let verified = self.0.read().expect("a panic stops the node");
        let fits = |tag: &hmac::Tag| hmac::verify(&KEY, &password.0, tag.as_ref()).is_ok();
        hashes.iter().find(|hash| verified.get(*hash).is_some_and(fits)).cloned()
    }

    /// Returns the hash that this password matches. It is slow even with no hashes to try, so that
    /// its timing does not reveal whether a user exists.
    pub fn verify_and_cache(&self, password: &Password, hashes: Vec<String>) -> Option<String> {
        if hashes.is_empty() {
            Argon.hash(password);
        }
        let hash = hashes.into_iter().find(|hash| Argon.verify(password, hash))?;
        let tag = hmac::sign(&KEY, &password.0);
        let mut verified = self.0.write().expect("a panic stops the node");
        if verified.len() >= MAX_CACHED {
            verified.clear();
        }
        verified.insert(hash.clone(), tag);
        Some(hash)
    }
}
