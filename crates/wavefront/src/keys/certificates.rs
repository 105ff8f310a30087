//! The cluster's own certificate authority.

use anyhow::{Result, ensure};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose, PublicKeyData};
use rustls::pki_types::ServerName;
use std::time::{Duration, UNIX_EPOCH};
use wavefront_node::access::NODE_NAME;

const DAY: Duration = Duration::from_secs(86_400);
const AUTHORITY_DAYS: u32 = 36_500;
const ALWAYS_NAMED: [&str; 4] = [NODE_NAME, "localhost", "127.0.0.1", "::1"];

pub struct Authority {
    key: KeyPair,
}

impl Authority {
    pub fn generate() -> Result<Self> {
        Ok(Self { key: KeyPair::generate()? })
    }

    pub fn from_key(pem: &str) -> Result<Self> {
        Ok(Self { key: KeyPair::from_pem(pem)? })
    }

    pub fn key(&self) -> String {
        self.key.serialize_pem()
    }

    pub fn certificate(&self) -> Result<String> {
        Ok(self.params()?.self_signed(&self.key)?.pem())
    }

    /// A new key with its certificate, for the nodes on these hosts.
    pub fn identity(&self, hosts: &[String], days: u32) -> Result<String> {
        for host in hosts {
            let is_host = ServerName::try_from(host.strip_prefix("*.").unwrap_or(host)).is_ok();
            ensure!(is_host, "{host:?} is not a host: give a name or an IP address, without a port");
        }
        let names: Vec<String> = ALWAYS_NAMED.map(String::from).into_iter().chain(hosts.iter().cloned()).collect();
        let mut params = params(NODE_NAME.into(), names, days)?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ServerAuth, ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        let certificate = params.signed_by(&key, &Issuer::new(self.params()?, &self.key))?;
        Ok(certificate.pem() + &key.serialize_pem())
    }

    /// The name follows from the key, so the key alone is enough to sign with.
    fn params(&self) -> Result<CertificateParams> {
        let name = format!("Wavefront cluster {:016x}", xxhash_rust::xxh3::xxh3_64(self.key.der_bytes()));
        let mut params = params(name, Vec::new(), AUTHORITY_DAYS)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(params)
    }
}

fn params(subject: String, names: Vec<String>, days: u32) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, subject);
    let now = rcgen::date_time_ymd(1970, 1, 1) + UNIX_EPOCH.elapsed()?;
    // Valid long ago too, so that a node whose clock is set back keeps its peers.
    (params.not_before, params.not_after) = (rcgen::date_time_ymd(1970, 1, 1), now + DAY * days);
    Ok(params)
}
