//! Who may talk to a node. `docs/security.md` describes it.

pub(crate) mod censor;
pub(crate) mod expiry;
mod grant;
mod tls;

pub use grant::{Caller, Denial, Grant, Role, TokensFile};
pub use tls::{NODE_NAME, Tls};

use crate::process::{named, spawn_vital};
use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;

/// The files of a node's keys folder.
pub const AUTHORITIES_FILE: &str = "ca.pem";
pub const IDENTITY_FILE: &str = "node.pem";
pub const TOKENS_FILE: &str = "tokens.json";

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// What keeps strangers out.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Protection {
    /// The node listens only on loopback.
    #[default]
    Loopback,
    /// The operator's word that all who can reach the node may do anything.
    TrustedNetwork,
    /// The certificates and tokens in this folder.
    Keys(PathBuf),
}

pub type LatestTls = watch::Receiver<Arc<Tls>>;
/// By the hash of the token.
pub type Grants = HashMap<String, Caller>;

/// A keys folder's latest good contents. Its halves change apart, so that a bad certificate holds up no revocation.
#[derive(Clone)]
pub struct Keys {
    pub tls: LatestTls,
    pub grants: watch::Receiver<Grants>,
}

impl Keys {
    pub fn follow(dir: &Path) -> io::Result<Self> {
        let tls = |[authorities, identity]: &[Vec<u8>; 2]| {
            Tls::new(authorities, identity).map(Arc::new).inspect(|_| expiry::note(authorities, identity))
        };
        let grants = |[text]: &[Vec<u8>; 1]| {
            let tokens = TokensFile::parse(text)?.tokens.into_iter();
            Ok(tokens.map(|grant| (grant.sha256.clone(), Arc::new(grant))).collect())
        };
        Ok(Self {
            tls: follow("certificates", [AUTHORITIES_FILE, IDENTITY_FILE].map(|file| dir.join(file)), tls)?,
            grants: follow("tokens", [dir.join(TOKENS_FILE)], grants)?,
        })
    }
}

/// Compares contents, which also notices a swapped link. They count once they have stood still for one look, so that
/// a file is not taken while it is being copied.
fn follow<const N: usize, T: Send + Sync + 'static>(
    what: &'static str,
    paths: [PathBuf; N],
    parse: fn(&[Vec<u8>; N]) -> Result<T, String>,
) -> io::Result<watch::Receiver<T>> {
    let read = move || {
        let mut contents = [const { Vec::new() }; N];
        for (content, path) in contents.iter_mut().zip(&paths) {
            *content = std::fs::read(path).map_err(|cause| format!("cannot read {}: {cause}", path.display()))?;
        }
        Ok::<_, String>(contents)
    };
    let load = move |contents: &Result<_, String>| parse(contents.as_ref()?);
    let mut taken = read();
    let (sender, receiver) = watch::channel(load(&taken).map_err(io::Error::other)?);
    spawn_vital(named("keys"), move || {
        let mut last = taken.clone();
        while !sender.is_closed() {
            std::thread::sleep(LOOK_EVERY);
            if std::mem::replace(&mut last, read()) != last || last == taken {
                continue;
            }
            taken = last.clone();
            match load(&taken) {
                Ok(fresh) => {
                    sender.send_replace(fresh);
                    tracing::info!("took up the changed {what}");
                }
                Err(cause) => tracing::warn!("kept the earlier {what}: {cause}"),
            }
        }
    })?;
    Ok(receiver)
}
