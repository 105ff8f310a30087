//! Finds out who is behind each request on one connection.

use crate::access::{Caller, Denial, Grant, Grants, Keys};
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{Request, Uri};
use parking_lot::Mutex;
use std::net::IpAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tokio::sync::watch;

/// Strangers cannot sit on the node's connections for longer.
const TOKEN_PATIENCE: Duration = Duration::from_secs(10);

static ANYONE: LazyLock<Caller> = LazyLock::new(|| Arc::new(Grant { admin: true, ..Grant::default() }));

#[derive(Clone)]
pub enum Gate {
    /// With the node's own client address.
    Loopback(Arc<str>),
    TrustedNetwork,
    Keys(Keys),
}

impl Gate {
    pub fn keys(&self) -> Option<&Keys> {
        if let Self::Keys(keys) = self { Some(keys) } else { None }
    }
}

/// One connection's way through the gate.
pub struct Visit {
    gate: Gate,
    /// The grants that the connection has used.
    callers: Mutex<Vec<Caller>>,
}

impl Visit {
    pub fn new(gate: Gate) -> Self {
        Self { gate, callers: Mutex::default() }
    }

    /// Gives the request its [`Caller`], if it has one.
    pub fn admit<B>(&self, request: &mut Request<B>) -> Result<(), Denial> {
        let header = |name| request.headers().get(name).map(|value| value.as_bytes());
        let host = || request.uri().authority().cloned().or_else(|| Authority::try_from(header(HOST)?).ok());
        if let Some(origin) = header(ORIGIN)
            && Uri::try_from(origin).ok().and_then(|uri| uri.into_parts().authority).is_none_or(|it| Some(it) != host())
        {
            return Err(foreign_page());
        }
        let caller = match &self.gate {
            Gate::Loopback(own) => match host() {
                Some(host) if !is_beyond_rebinding(&host, own) => {
                    return Err(Denial::Forbidden(format!(
                        "this node does not answer to the name {host}: use localhost or {own}"
                    )));
                }
                _ => Some(ANYONE.clone()),
            },
            Gate::TrustedNetwork => Some(ANYONE.clone()),
            Gate::Keys(keys) => header(AUTHORIZATION).and_then(bearer).and_then(|token| self.identify(keys, token)),
        };
        if let Some(caller) = caller {
            request.extensions_mut().insert(caller);
        }
        Ok(())
    }

    fn identify(&self, keys: &Keys, token: &[u8]) -> Option<Caller> {
        // Held to the end, so that no revocation slips in before the grant is noted.
        let grants = keys.grants.borrow();
        let (caller, mut callers) = (grants.get(&Grant::hash(token))?, self.callers.lock());
        if !callers.contains(caller) {
            callers.push(caller.clone());
        }
        Some(caller.clone())
    }

    /// Returns when the connection must end: it has shown no token in time, or one that no longer holds as it did.
    pub async fn overstayed(&self) {
        let Gate::Keys(Keys { grants, .. }) = &self.gate else { return std::future::pending().await };
        let stranger = async {
            tokio::time::sleep(TOKEN_PATIENCE).await;
            self.callers.lock().is_empty()
        };
        tokio::select! {
            true = stranger => {}
            () = self.revoked(grants.clone()) => {}
        }
    }

    async fn revoked(&self, mut grants: watch::Receiver<Grants>) {
        let is_revoked =
            |grants: &Grants| self.callers.lock().iter().any(|caller| grants.get(&caller.sha256) != Some(caller));
        let _ = grants.wait_for(is_revoked).await;
    }
}

pub fn foreign_page() -> Denial {
    Denial::Forbidden("a web page from elsewhere may not use this node".into())
}

/// A web page can point its own DNS name at 127.0.0.1, and the browser then takes the node for that page's server.
fn is_beyond_rebinding(asked: &Authority, own: &str) -> bool {
    let (host, own_host) = (asked.host(), own.rsplit_once(':').map_or(own, |(host, _)| host));
    host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || ["localhost", own_host].iter().any(|name| host.eq_ignore_ascii_case(name))
}

fn bearer(header: &[u8]) -> Option<&[u8]> {
    let (scheme, token) = header.split_at_checked("Bearer ".len())?;
    scheme.eq_ignore_ascii_case(b"Bearer ").then(|| token.trim_ascii())
}
