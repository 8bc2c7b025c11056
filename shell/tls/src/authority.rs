//! The certificate authority that issues a cluster's certificates.

use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose::{self, ClientAuth, ServerAuth},
    IsCa, Issuer, KeyPair, KeyUsagePurpose, date_time_ymd,
};

use crate::NODE_NAME;

const DAY: Duration = Duration::from_secs(24 * 3600);
const AUTHORITY_VALIDITY: Duration = DAY.saturating_mul(20 * 365);

/// A certificate and its private key, as the text of their files.
pub struct Pem {
    /// The certificate, followed by any intermediate ones.
    pub certificate: String,
    /// The private key.
    pub key: String,
}

/// A cluster's certificate authority, with its private key.
pub struct Authority(Issuer<'static, KeyPair>);

impl Authority {
    /// Makes a new authority's self-signed certificate and key.
    pub fn generate() -> Result<Pem> {
        let key = KeyPair::generate()?;
        let certificate = own_params()?.self_signed(&key)?.pem();
        Ok(Pem { certificate, key: key.serialize_pem() })
    }

    /// Loads the authority whose key [`Authority::generate`] made.
    pub fn with_key(key: &str) -> Result<Authority> {
        // The parser's error may quote the key.
        let key = KeyPair::from_pem(key)
            .map_err(|_| anyhow!("the authority's key is not a PEM private key"))?;
        Ok(Authority(Issuer::new(own_params()?, key)))
    }

    /// Issues a certificate to a node that clients reach by any of `hosts`, which are names or IP
    /// addresses.
    pub fn issue_node_certificate(&self, hosts: &[String], validity: Duration) -> Result<Pem> {
        let names = [hosts, &[NODE_NAME.to_owned()]].concat();
        self.sign(params(&names[0], &names, validity)?, &[ServerAuth, ClientAuth])
    }

    /// Issues a certificate that a client can show, and that no node accepts from a peer.
    pub fn issue_client_certificate(&self, name: &str, validity: Duration) -> Result<Pem> {
        self.sign(params(name, &[], validity)?, &[ClientAuth])
    }

    fn sign(&self, mut params: CertificateParams, uses: &[ExtendedKeyUsagePurpose]) -> Result<Pem> {
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = uses.to_vec();
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        Ok(Pem { certificate: params.signed_by(&key, &self.0)?.pem(), key: key.serialize_pem() })
    }
}

fn own_params() -> Result<CertificateParams> {
    let mut params = params("Tallyport cluster authority", &[], AUTHORITY_VALIDITY)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    Ok(params)
}

fn params(subject: &str, names: &[String], validity: Duration) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, subject);
    let epoch = date_time_ymd(1970, 1, 1);
    let now = epoch + SystemTime::UNIX_EPOCH.elapsed()?;
    // A machine must accept it however far behind its clock is. Nobody can show it before it exists.
    (params.not_before, params.not_after) = (epoch, now + validity.min(AUTHORITY_VALIDITY));
    Ok(params)
}
