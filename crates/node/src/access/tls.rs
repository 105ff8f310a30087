//! A node's certificate, and whom it trusts.

use super::{AUTHORITIES_FILE, IDENTITY_FILE};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection};
use std::error::Error;
use std::sync::Arc;

/// Every node's certificate has this name, so another certificate of the same authority makes nobody a node.
pub const NODE_NAME: &str = "wavefront-node";

pub struct Tls {
    pub for_clients: Arc<ServerConfig>,
    accepting: Arc<ServerConfig>,
    dialling: Arc<ClientConfig>,
    nodes: Arc<WebPkiServerVerifier>,
}

impl Tls {
    /// Both are PEM. The identity is a private key and its chain of certificates.
    pub fn new(authorities: &[u8], identity: &[u8]) -> Result<Self, String> {
        let roots = roots(authorities).map_err(|cause| format!("{AUTHORITIES_FILE} cannot be used: {cause}"))?;
        Self::with_roots(roots, identity).map_err(|cause| format!("{IDENTITY_FILE} cannot be used: {cause}"))
    }

    fn with_roots(roots: Arc<RootCertStore>, identity: &[u8]) -> Result<Self, Box<dyn Error>> {
        let chain = CertificateDer::pem_slice_iter(identity).collect::<Result<Vec<_>, _>>()?;
        let key = PrivateKeyDer::from_pem_slice(identity).map_err(|cause| format!("no private key: {cause}"))?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let server = || ServerConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions();

        let mut for_clients = server()?.with_no_client_auth().with_single_cert(chain.clone(), key.clone_key())?;
        for_clients.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        let peers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let accepting = server()?.with_client_cert_verifier(peers).with_single_cert(chain.clone(), key.clone_key())?;
        let nodes = WebPkiServerVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let client = ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions()?;
        let mut dialling = client.with_webpki_verifier(nodes.clone()).with_client_auth_cert(chain.clone(), key)?;
        // All nodes have one name, so a session would be offered to the wrong one.
        dialling.resumption = rustls::client::Resumption::disabled();

        let tls =
            Self { for_clients: for_clients.into(), accepting: accepting.into(), dialling: dialling.into(), nodes };
        tls.check_node(&chain)
            .map_err(|cause| format!("{AUTHORITIES_FILE} does not vouch for it as a node: {cause}"))?;
        Ok(tls)
    }

    pub fn peer_session(&self, is_dialled: bool) -> Result<Connection, rustls::Error> {
        Ok(match is_dialled {
            true => ClientConnection::new(self.dialling.clone(), node_name())?.into(),
            false => ServerConnection::new(self.accepting.clone())?.into(),
        })
    }

    pub fn check_node(&self, chain: &[CertificateDer]) -> Result<(), rustls::Error> {
        let (own, issuers) = chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
        self.nodes.verify_server_cert(own, issuers, &node_name(), &[], UnixTime::now()).map(drop)
    }
}

fn node_name() -> ServerName<'static> {
    NODE_NAME.try_into().expect("it is a DNS name")
}

fn roots(pem: &[u8]) -> Result<Arc<RootCertStore>, Box<dyn Error>> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem) {
        roots.add(certificate?)?;
    }
    if roots.is_empty() { Err("it holds no certificate".into()) } else { Ok(roots.into()) }
}
