//! The TLS settings of nodes and clients: which certificate each shows, and which it accepts.

use std::{
    io,
    sync::{Arc, RwLock},
};

use anyhow::{Context, Result, anyhow, ensure};
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection,
    client::{Resumption, WebPkiServerVerifier, danger::ServerCertVerifier, verify_server_name},
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{
        CertificateDer, PrivateKeyDer, ServerName, UnixTime,
        pem::{self, PemObject},
    },
    server::{ParsedCertificate, WebPkiClientVerifier},
    version::TLS13,
};

use crate::{NODE_NAME, Pem, Tunnel};

/// A node's side of all its connections. Clones share their certificates, which can be replaced.
#[derive(Clone)]
pub struct NodeTls(Arc<RwLock<Arc<Configs>>>);

struct Configs {
    without_client_auth: Arc<ServerConfig>,
    with_client_auth: Arc<ServerConfig>,
    with_optional_client_auth: Arc<ServerConfig>,
    to_peers: Arc<ClientConfig>,
    certificate: CertificateDer<'static>,
    expires: i64,
}

impl NodeTls {
    /// Fails if peers that trust the same `authorities` would refuse `own`.
    pub fn new(authorities: &str, own: &Pem) -> Result<NodeTls> {
        let (roots, (chain, key)) = (roots(authorities)?, parse(own)?);
        WebPkiServerVerifier::builder_with_provider(roots.clone(), provider())
            .build()?
            .verify_server_cert(&chain[0], &chain[1..], &node_name(), &[], UnixTime::now())?;
        // A node shows the same certificate when it dials a peer.
        let of_clients =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider()).build()?;
        of_clients
            .verify_client_cert(&chain[0], &chain[1..], UnixTime::now())
            .context("a node's certificate must be valid for client authentication too")?;
        let serve = |verifier| -> Result<_> {
            let builder = ServerConfig::builder_with_provider(provider())
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(verifier);
            let mut config = builder.with_single_cert(chain.clone(), key.clone_key())?;
            // Connections last long, and a resumed one would skip the check of its certificate.
            config.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
            config.send_tls13_tickets = 0;
            Ok(Arc::new(config))
        };
        let mut to_peers = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        to_peers.resumption = Resumption::disabled();
        // While an authority is being replaced, the file also has the old one, which may lapse.
        let last_authority = expiries(&certificates(authorities)?)?.into_iter().max();
        let configs = Configs {
            expires: expiries(&chain)?.into_iter().chain(last_authority).fold(i64::MAX, i64::min),
            without_client_auth: serve(WebPkiClientVerifier::no_client_auth())?,
            with_optional_client_auth: serve(
                WebPkiClientVerifier::builder_with_provider(roots, provider())
                    .allow_unauthenticated()
                    .build()?,
            )?,
            with_client_auth: serve(of_clients)?,
            to_peers: Arc::new(to_peers),
            certificate: chain[0].clone(),
        };
        Ok(NodeTls(Arc::new(RwLock::new(Arc::new(configs)))))
    }

    /// Later connections use the certificates of `newer`. Those that are open stay open.
    pub fn replace_with(&self, newer: &NodeTls) {
        *self.0.write().expect("nothing panics while it holds the lock") = newer.current();
    }

    /// The Unix time at which the node's certificate expires, or one that it depends on does.
    pub fn expires(&self) -> i64 {
        self.current().expires
    }

    fn current(&self) -> Arc<Configs> {
        self.0.read().expect("nothing panics while it holds the lock").clone()
    }

    /// Whether a client that dials `address`, which is `HOST:PORT`, finds that host in the certificate.
    pub fn is_valid_for(&self, address: &str) -> bool {
        let current = self.current();
        let certificate = ParsedCertificate::try_from(&current.certificate).ok();
        let name = ServerName::try_from(host_of(address)).ok();
        certificate
            .zip(name)
            .is_some_and(|(certificate, name)| verify_server_name(&certificate, &name).is_ok())
    }

    /// Begins the handshake with a client. If `needs_certificate`, the client must show one.
    pub fn accept_client(&self, needs_certificate: bool) -> io::Result<Tunnel> {
        let config = if needs_certificate {
            &self.current().with_client_auth
        } else {
            &self.current().without_client_auth
        };
        Tunnel::new(ServerConnection::new(config.clone()), None)
    }

    /// Begins the handshake with a client that is asked for a certificate, but may show none.
    /// [`Tunnel::has_certificate`] then says whether it did.
    pub fn accept_any_client(&self) -> io::Result<Tunnel> {
        Tunnel::new(ServerConnection::new(self.current().with_optional_client_auth.clone()), None)
    }

    /// Begins the handshake with a node that dialled this one. It must show a node's certificate.
    pub fn accept_peer(&self) -> io::Result<Tunnel> {
        Tunnel::new(
            ServerConnection::new(self.current().with_client_auth.clone()),
            Some(node_name()),
        )
    }

    /// Begins the handshake with another node, whatever its host is called.
    pub fn dial_peer(&self) -> io::Result<Tunnel> {
        Tunnel::new(ClientConnection::new(self.current().to_peers.clone(), node_name()), None)
    }
}

/// A client's side of its connections.
#[derive(Clone)]
pub struct ClientTls(Arc<ClientConfig>);

impl ClientTls {
    /// Trusts the PEM certificates in `authorities`, and shows `own` to nodes that ask for one.
    pub fn new(authorities: &str, own: Option<&Pem>) -> Result<ClientTls> {
        let builder = ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots(authorities)?);
        Ok(ClientTls(Arc::new(match own.map(parse).transpose()? {
            Some((chain, key)) => builder.with_client_auth_cert(chain, key)?,
            None => builder.with_no_client_auth(),
        })))
    }

    /// The node's certificate must name the host in `address`, which is `HOST:PORT`.
    pub fn dial(&self, address: &str) -> io::Result<Tunnel> {
        let name = ServerName::try_from(host_of(address).to_owned()).map_err(io::Error::other)?;
        Tunnel::new(ClientConnection::new(self.0.clone(), name), None)
    }
}

/// The host in `HOST:PORT`, as a certificate would name it.
pub fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

fn node_name() -> ServerName<'static> {
    ServerName::try_from(NODE_NAME).expect("it is a valid name")
}

fn roots(authorities: &str) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    certificates(authorities)?.into_iter().try_for_each(|root| roots.add(root))?;
    Ok(Arc::new(roots))
}

fn parse(pem: &Pem) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
    let key = PrivateKeyDer::from_pem_slice(pem.key.as_bytes()).map_err(not_pem("the key"))?;
    Ok((certificates(&pem.certificate)?, key))
}

fn certificates(text: &str) -> Result<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>();
    let all = all.map_err(not_pem("a certificate file"))?;
    ensure!(!all.is_empty(), "a certificate file holds no PEM certificate");
    Ok(all)
}

/// The parser's own errors quote their input, and any of these files may hold a private key.
fn not_pem(file: &str) -> impl Fn(pem::Error) -> anyhow::Error {
    move |error| match error {
        pem::Error::NoItemsFound => anyhow!("{file} is not PEM: it has no section of that kind"),
        _ => anyhow!("{file} is not PEM: it is cut short or garbled, or has lost its line breaks"),
    }
}

fn expiries(certificates: &[CertificateDer]) -> Result<Vec<i64>> {
    let expiry = |der: &CertificateDer| {
        Ok(x509_parser::parse_x509_certificate(der)?.1.validity().not_after.timestamp())
    };
    certificates.iter().map(expiry).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Authority;

    #[test]
    fn no_error_quotes_a_key_however_it_was_saved_and_whichever_file_has_it() {
        let authority = Authority::generate().unwrap();
        let issuer = Authority::with_key(&authority.key).unwrap();
        let complaints = || {
            let own = issuer.issue_node_certificate(&[], Duration::from_secs(60)).unwrap();
            let spoilt = [" ", "\\n", ""].map(|it| own.key.replace('\n', it));
            let garbled = [own.key.replacen('\n', " ", 1), own.key.replacen("-----\n", "\n", 1)];
            let mut complaints = Vec::new();
            for bad in spoilt.into_iter().chain(garbled) {
                let as_key = Pem { certificate: own.certificate.clone(), key: bad.clone() };
                let as_certificate = Pem { certificate: bad.clone(), key: own.key.clone() };
                let errors = [
                    NodeTls::new(&authority.certificate, &as_key).err(),
                    NodeTls::new(&authority.certificate, &as_certificate).err(),
                    NodeTls::new(&bad, &own).err(),
                    ClientTls::new(&authority.certificate, Some(&as_key)).err(),
                ];
                let errors = errors.map(|it| it.expect("it is refused")).into_iter();
                complaints.extend(
                    errors.chain(Authority::with_key(&bad).err()).map(|it| format!("{it:#}")),
                );
            }
            complaints
        };
        // Errors that are the same for two keys tell nothing of either.
        assert_eq!(complaints(), complaints());
    }

    #[test]
    fn a_certificate_is_valid_by_a_clock_that_is_behind_but_not_once_it_has_expired() {
        let (authority, hour) = (Authority::generate().unwrap(), Duration::from_secs(3600));
        let own = Authority::with_key(&authority.key).unwrap().issue_node_certificate(&[], hour);
        let (chain, _) = parse(&own.unwrap()).unwrap();
        let roots = roots(&authority.certificate).unwrap();
        let verifier =
            WebPkiServerVerifier::builder_with_provider(roots, provider()).build().unwrap();
        let now = Duration::from_secs(UnixTime::now().as_secs());
        let is_valid = [hour, now - 50 * hour, now, now + 2 * hour].map(|time| {
            let time = UnixTime::since_unix_epoch(time);
            verifier.verify_server_cert(&chain[0], &[], &node_name(), &[], time).is_ok()
        });
        assert_eq!(is_valid, [true, true, true, false]);
    }
}
