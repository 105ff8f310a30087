//! What a client needs for a cluster that has TLS and tokens.

use super::Error;
use std::fmt;
use std::path::Path;
use tonic::metadata::{Ascii, MetadataValue};
use tonic::service::Interceptor;
use tonic::transport::{Certificate, ClientTlsConfig};
use tonic::{Request, Status};
use wavefront_proto::CLUSTER_KEY;

#[derive(Clone)]
pub struct Credentials {
    authorities: Vec<u8>,
    authorization: MetadataValue<Ascii>,
}

impl Credentials {
    /// The variable with the path of the cluster's `ca.pem`.
    pub const CA_VARIABLE: &str = "WAVEFRONT_CA";
    /// The variable with the token itself.
    pub const TOKEN_VARIABLE: &str = "WAVEFRONT_TOKEN";

    /// Takes the path of the cluster's `ca.pem`.
    pub fn new(ca: impl AsRef<Path>, token: &str) -> Result<Self, Error> {
        let ca = ca.as_ref();
        let unusable = |cause: &dyn fmt::Display| Error::Invalid(format!("cannot use {}: {cause}", ca.display()));
        let authorities = std::fs::read_to_string(ca).map_err(|cause| unusable(&cause))?;
        if !authorities.contains("BEGIN CERTIFICATE") {
            return Err(unusable(&"it holds no certificate: give the cluster's ca.pem"));
        }
        let token = token.trim();
        let is_word = !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_graphic());
        let authorization = MetadataValue::try_from(format!("Bearer {token}")).ok().filter(|_| is_word);
        let mut authorization = authorization.ok_or(Error::Invalid("a token is one word of ASCII".into()))?;
        authorization.set_sensitive(true);
        Ok(Self { authorities: authorities.into(), authorization })
    }

    /// From `WAVEFRONT_CA` and `WAVEFRONT_TOKEN`, or `None` if neither is set.
    pub fn from_env() -> Result<Option<Self>, Error> {
        match (std::env::var_os(Self::CA_VARIABLE), std::env::var(Self::TOKEN_VARIABLE).ok()) {
            (Some(ca), Some(token)) => Self::new(ca, &token).map(Some),
            (None, None) => Ok(None),
            _ => Err(Error::Invalid(format!("set both {} and {}", Self::CA_VARIABLE, Self::TOKEN_VARIABLE))),
        }
    }

    /// The certificates to trust, as PEM.
    pub fn authorities(&self) -> &[u8] {
        &self.authorities
    }

    /// The value of the `Authorization` header.
    pub fn authorization(&self) -> &[u8] {
        self.authorization.as_encoded_bytes()
    }

    pub(super) fn tls(&self, host: &str) -> ClientTlsConfig {
        let config = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(&self.authorities));
        config.domain_name(host.trim_matches(['[', ']']))
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_struct("Credentials").finish_non_exhaustive()
    }
}

/// Puts the token and the cluster's id on each call, as far as there are any.
#[derive(Clone)]
pub struct Stamp {
    authorization: Option<MetadataValue<Ascii>>,
    cluster_id: Option<MetadataValue<Ascii>>,
}

impl Stamp {
    pub fn new(credentials: Option<&Credentials>, cluster_id: Option<MetadataValue<Ascii>>) -> Self {
        Self { authorization: credentials.map(|credentials| credentials.authorization.clone()), cluster_id }
    }
}

impl Interceptor for Stamp {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        for (key, value) in [("authorization", &self.authorization), (CLUSTER_KEY, &self.cluster_id)] {
            if let Some(value) = value {
                request.metadata_mut().insert(key, value.clone());
            }
        }
        Ok(request)
    }
}
