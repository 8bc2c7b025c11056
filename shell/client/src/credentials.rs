//! The certificates and the password with which a client and its cluster authenticate each other.

use std::sync::{Arc, Mutex};

use redis::{ClientTlsConfig, IntoConnectionInfo, RedisResult, TlsCertificates};

/// The default is neither TLS nor a user. Certificates and keys are the text of PEM files.
#[derive(Clone, Default)]
pub struct Credentials {
    /// Turns TLS on: the authority that must have signed the nodes' certificates.
    pub authority: Option<String>,
    /// This client's certificate and key, for nodes that demand one.
    pub identity: Option<(String, String)>,
    /// A user and a password.
    pub login: Option<(String, String)>,
}

impl Credentials {
    /// Does not log in, since `redis` would take a busy node's answer for a wrong password.
    pub(crate) fn dialler(&self, host: &str) -> RedisResult<redis::Client> {
        let scheme = if self.authority.is_some() { "rediss" } else { "redis" };
        let info = format!("{scheme}://{host}").into_connection_info()?;
        let settings = info.redis_settings().clone().set_skip_set_lib_name();
        let info = info.set_redis_settings(settings);
        let Some(authority) = &self.authority else { return redis::Client::open(info) };
        let client_tls = self.identity.clone().map(|(certificate, key)| ClientTlsConfig {
            client_cert: certificate.into(),
            client_key: key.into(),
        });
        let root_cert = Some(authority.clone().into());
        redis::Client::build_with_tls(info, TlsCertificates { client_tls, root_cert })
    }
}

/// Credentials that can be replaced for several clients at once.
#[derive(Clone, Default)]
pub(crate) struct SharedCredentials(Arc<Mutex<Credentials>>);

impl SharedCredentials {
    pub fn get(&self) -> Credentials {
        self.0.lock().expect("no holder panics").clone()
    }

    pub fn set(&self, credentials: Credentials) {
        *self.0.lock().expect("no holder panics") = credentials;
    }
}

impl From<Credentials> for SharedCredentials {
    fn from(credentials: Credentials) -> SharedCredentials {
        SharedCredentials(Arc::new(Mutex::new(credentials)))
    }
}

#[cfg(feature = "clap")]
pub use options::CredentialOptions;

#[cfg(feature = "clap")]
mod options {
    use std::{env, fs, io, path::PathBuf};

    use super::Credentials;

    /// The password is never an argument, since any process may read those.
    const PASSWORD: &str = "TALLYPORT_PASSWORD";

    // A doc comment would become the description of every command that includes these flags.
    #[expect(missing_docs)]
    #[derive(clap::Args, Clone, Debug)]
    pub struct CredentialOptions {
        /// Whom to log in as, if there is a password
        #[arg(long, env = "TALLYPORT_USER", default_value = "admin", help_heading = "Security")]
        user: String,
        /// A file whose first line is the password; or set TALLYPORT_PASSWORD
        #[arg(
            long,
            env = "TALLYPORT_PASSWORD_FILE",
            value_name = "FILE",
            help_heading = "Security"
        )]
        password_file: Option<PathBuf>,
        /// Use TLS, trusting this authority's certificate (ca.crt)
        #[arg(long, env = "TALLYPORT_TLS_CA", value_name = "FILE", help_heading = "Security")]
        tls_ca: Option<PathBuf>,
        /// This client's certificate, for nodes that demand one
        #[arg(long, env = "TALLYPORT_TLS_CERT", value_name = "FILE", help_heading = "Security")]
        #[arg(requires = "tls_key", requires = "tls_ca")]
        tls_cert: Option<PathBuf>,
        /// Its key
        #[arg(long, env = "TALLYPORT_TLS_KEY", value_name = "FILE", help_heading = "Security")]
        #[arg(requires = "tls_cert")]
        tls_key: Option<PathBuf>,
    }

    impl CredentialOptions {
        /// Reads the files that the flags name, and the password from its file or the environment.
        pub fn load(&self) -> io::Result<Credentials> {
            let password = match read("--password-file", &self.password_file)? {
                Some(text) => Some(text.lines().next().unwrap_or_default().to_owned()),
                None => env::var(PASSWORD).ok(),
            };
            self.load_certificates(password.map(|password| (self.user.clone(), password)))
        }

        /// Whether certificates are given, and all as files. A pipe can be read only once.
        pub fn can_reload(&self) -> bool {
            let mut paths = [&self.tls_ca, &self.tls_cert, &self.tls_key].into_iter().flatten();
            self.tls_ca.is_some() && paths.all(|path| path.is_file())
        }

        /// Reads only the certificates, which may have been renewed, and keeps this login.
        pub fn load_certificates(
            &self,
            login: Option<(String, String)>,
        ) -> io::Result<Credentials> {
            Ok(Credentials {
                authority: read("--tls-ca", &self.tls_ca)?,
                identity: read("--tls-cert", &self.tls_cert)?
                    .zip(read("--tls-key", &self.tls_key)?),
                login,
            })
        }
    }

    fn read(option: &str, path: &Option<PathBuf>) -> io::Result<Option<String>> {
        let Some(path) = path else { return Ok(None) };
        let explain =
            |why| io::Error::other(format!("cannot read {option} {}: {why}", path.display()));
        let text = fs::read_to_string(path).map_err(explain)?;
        // Some editors begin a file with a byte-order mark.
        Ok(Some(text.trim_start_matches('\u{feff}').to_owned()))
    }
}
