//! The operator's folder of certificates and tokens. `docs/security.md` lists its files.

mod certificates;

use crate::whole_file::{self, Readers};
use anyhow::{Context, Result, anyhow, ensure};
use certificates::Authority;
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use wavefront_client::Credentials;
use wavefront_node::access::{AUTHORITIES_FILE, IDENTITY_FILE, TOKENS_FILE, TokensFile};

pub use wavefront_node::access::Grant;

/// How long a nodes' certificate lasts.
pub const DEFAULT_DAYS: u32 = 3650;
const AUTHORITY_KEY_FILE: &str = "ca.key";

pub struct KeysFolder(PathBuf);

impl KeysFolder {
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self(dir.into())
    }

    /// What clients trust.
    pub fn ca(&self) -> PathBuf {
        self.0.join(AUTHORITIES_FILE)
    }

    /// What each node gets.
    pub fn node(&self) -> PathBuf {
        self.0.join("node")
    }

    /// For the first holders: `admin`, `writer` and `reader`.
    pub fn token_file(&self, holder: &str) -> PathBuf {
        self.0.join(format!("{holder}.token"))
    }

    /// Makes an authority, the nodes' certificate, and a token for each role.
    pub fn create(&self, hosts: &[String], days: u32) -> Result<()> {
        let is_empty = fs::read_dir(&self.0).map_or(true, |mut files| files.next().is_none());
        ensure!(is_empty, "{} is not empty, and keys are never overwritten: use another folder", self.0.display());
        let authority = Authority::generate()?;
        let (certificate, identity) = (authority.certificate()?, authority.identity(hosts, days)?);
        let made = DirBuilder::new().recursive(true).mode(0o700).create(self.node());
        made.with_context(|| format!("cannot make {}", self.0.display()))?;
        replace(&self.0.join(AUTHORITY_KEY_FILE), &authority.key())?;
        replace(&self.node().join(AUTHORITIES_FILE), &certificate)?;
        replace(&self.node().join(IDENTITY_FILE), &identity)?;
        self.save_tokens(&TokensFile::default())?;
        for grant in [
            Grant { holder: "admin".into(), admin: true, ..Grant::default() },
            Grant { holder: "writer".into(), write: vec!["*".into()], ..Grant::default() },
            Grant { holder: "reader".into(), read: vec!["*".into()], ..Grant::default() },
        ] {
            replace(&self.token_file(&grant.holder), &(self.add_token(grant)? + "\n"))?;
        }
        replace(&self.ca(), &certificate)
    }

    /// Gives the nodes a new key and certificate.
    pub fn renew(&self, hosts: &[String], days: u32) -> Result<()> {
        let authority = Authority::from_key(&read(&self.0.join(AUTHORITY_KEY_FILE))?)?;
        replace(&self.node().join(IDENTITY_FILE), &authority.identity(hosts, days)?)
    }

    /// Returns the token, of which only the hash is kept.
    pub fn add_token(&self, grant: Grant) -> Result<String> {
        let mut secret = [0; 32];
        getrandom::fill(&mut secret).map_err(|cause| anyhow!("the system has no randomness: {cause}"))?;
        let token = format!("wf_{}", hex::encode(secret));
        let grant = Grant { sha256: Grant::hash(token.as_bytes()), ..grant };
        grant.validate().map_err(anyhow::Error::msg)?;
        self.change_tokens(|tokens| tokens.push(grant))?;
        Ok(token)
    }

    /// Returns how many tokens it removed.
    pub fn revoke(&self, holder: &str, keep_newest: bool) -> Result<usize> {
        let removed = self.change_tokens(|tokens| {
            let newest = tokens.iter().rposition(|grant| grant.holder == holder)?;
            Some(tokens.extract_if(..newest + usize::from(!keep_newest), |grant| grant.holder == holder).count())
        })?;
        removed.with_context(|| format!("{holder:?} holds no token: {TOKENS_FILE} lists who does"))
    }

    fn change_tokens<T>(&self, change: impl FnOnce(&mut Vec<Grant>) -> T) -> Result<T> {
        let not_keys = || format!("{} is not a folder from `keys new`", self.0.display());
        let lock = File::open(self.node()).with_context(not_keys)?;
        lock.lock()?;
        let text = read(&self.node().join(TOKENS_FILE))?;
        let mut file = TokensFile::parse(text.as_bytes()).map_err(anyhow::Error::msg)?;
        let outcome = change(&mut file.tokens);
        self.save_tokens(&file)?;
        Ok(outcome)
    }

    fn save_tokens(&self, file: &TokensFile) -> Result<()> {
        replace(&self.node().join(TOKENS_FILE), &(serde_json::to_string_pretty(file)? + "\n"))
    }
}

pub fn read_credentials(ca: &Path, token_file: &Path) -> Result<Credentials> {
    Ok(Credentials::new(ca, &read(token_file)?)?)
}

fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

fn replace(path: &Path, text: &str) -> Result<()> {
    whole_file::write(path, Readers::Owner, text.as_bytes())
}
