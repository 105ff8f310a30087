//! A connector's set-up file.

use crate::aside::{AsideFile, Entry};
use crate::route::Route;
use crate::template::Template;
use anyhow::{Context, Result, bail, ensure};
use hyper::Uri;
use serde::Deserialize;
use std::collections::BTreeMap;
use std::fmt;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

/// PostgreSQL cuts a longer name short.
const NAME_BYTES_MAX: usize = 63;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Protocol {
    #[default]
    Mqtt,
    Kafka,
    Postgres,
    Webhook,
}

impl fmt::Display for Protocol {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&format!("{self:?}").to_lowercase())
    }
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    #[serde(skip)]
    pub(crate) protocol: Protocol,
    pub(crate) name: String,
    /// `host:port`. Kafka takes several, with commas between them. A webhook has that of its URL, whose path may be a secret.
    #[serde(default)]
    pub(crate) server: String,
    url: Option<String>,
    pub(crate) bearer_file: Option<PathBuf>,
    pub(crate) database: Option<String>,
    pub(crate) username: Option<String>,
    password_file: Option<PathBuf>,
    #[serde(default)]
    trusted_network: bool,
    pub(crate) tls: Option<Tls>,
    #[serde(default)]
    pub(crate) librdkafka: BTreeMap<String, String>,
    #[serde(default)]
    set_aside_file: PathBuf,
    pub(crate) set_aside_counter: Option<String>,
    pub(crate) session_expiry_s: Option<NonZeroU32>,
    #[serde(default, rename = "in")]
    pub(crate) routes: Vec<Route>,
    pub(crate) out: Option<Out>,
}

/// Files in PEM.
#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    pub ca: Option<PathBuf>,
    pub certificate: Option<PathBuf>,
    pub key: Option<PathBuf>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Out {
    pub signals: Vec<String>,
    pub topic: Option<Template>,
    pub retain: Option<bool>,
    #[serde(default)]
    pub history: bool,
}

impl Config {
    pub fn load(protocol: Protocol, file: &Path) -> Result<Self> {
        let load = || {
            let mut config = Self { protocol, ..toml::from_str(&std::fs::read_to_string(file)?)? };
            config.check_fields_belong()?;
            if protocol == Protocol::Webhook {
                config.follow_url()?;
            }
            config.check()?;
            config.anchor_paths(&std::path::absolute(file)?);
            anyhow::Ok(config)
        };
        load().with_context(|| format!("cannot use {}", file.display()))
    }

    /// The messages that could not be used, oldest first.
    pub fn set_aside(&self) -> Result<impl Iterator<Item = Result<Entry>>> {
        self.aside_file().entries()
    }

    pub(crate) fn aside_file(&self) -> AsideFile {
        AsideFile(self.set_aside_file.clone())
    }

    /// What the cluster calls this connector's writer and sink.
    pub(crate) fn identity(&self) -> String {
        format!("{}/{}", self.protocol, self.name)
    }

    /// Marks its updates as ones that may be repeats.
    pub(crate) fn origin(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(self.identity().as_bytes()).max(1)
    }

    pub(crate) fn password(&self) -> Result<Option<String>> {
        self.password_file.as_deref().map(read_secret).transpose()
    }

    pub(crate) fn bearer(&self) -> Result<Option<String>> {
        self.bearer_file.as_deref().map(read_secret).transpose()
    }

    pub(crate) fn url(&self) -> Result<Uri> {
        let url = self.url.as_ref().and_then(|url| url.parse::<Uri>().ok());
        let url = url.filter(|url| matches!(url.scheme_str(), Some("http" | "https")) && url.host() != Some(""));
        url.context("a webhook needs a `url`, such as \"https://oms.example/alarms\"")
    }

    /// Gives a webhook the `server` and the `[tls]` that its URL implies.
    fn follow_url(&mut self) -> Result<()> {
        let url = self.url()?;
        let (authority, has_tls) = (url.authority().expect("it has a scheme"), url.scheme_str() == Some("https"));
        ensure!(!authority.as_str().contains('@'), "the `url` takes no user or password: give a `bearer_file`");
        ensure!(has_tls || self.tls.is_none(), "[tls] needs a `url` that begins with https://");
        let has_port = authority.as_str() != authority.host();
        ensure!(!has_port || authority.port_u16().is_some(), "the port in the `url` is no number up to 65535");
        self.server =
            format!("{}:{}", authority.host(), authority.port_u16().unwrap_or(if has_tls { 443 } else { 80 }));
        self.tls = has_tls.then(|| self.tls.take().unwrap_or_default());
        Ok(())
    }

    pub(crate) fn servers(&self) -> Result<Vec<(&str, u16)>> {
        fn split(server: &str) -> Option<(&str, u16)> {
            let (host, port) = server.trim().rsplit_once(':').filter(|(host, _)| !host.contains(['/', '@']))?;
            Some((host.trim_matches(['[', ']']), port.parse().ok()?)).filter(|(host, _)| !host.is_empty())
        }
        let servers = self.server.split(',').map(split).collect::<Option<_>>();
        servers.context("`server` is a host and a port, such as \"broker:1883\"; a [tls] table switches TLS on")
    }

    fn anchor_paths(&mut self, file: &Path) {
        if self.set_aside_file.as_os_str().is_empty() {
            self.set_aside_file = file.with_extension("set-aside.jsonl");
        }
        let tls = self.tls.iter_mut().flat_map(|tls| [&mut tls.ca, &mut tls.certificate, &mut tls.key]).flatten();
        for path in tls.chain(&mut self.password_file).chain(&mut self.bearer_file).chain([&mut self.set_aside_file]) {
            *path = file.parent().unwrap_or(file).join(&path);
        }
    }

    fn check(&self) -> Result<()> {
        let is_plain = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || b"_-".contains(&byte);
        ensure!(
            (1..=NAME_BYTES_MAX).contains(&self.name.len()) && self.name.bytes().all(is_plain),
            "`name` has 1 to {NAME_BYTES_MAX} small letters, digits, _ and -"
        );
        let is_kafka = self.protocol == Protocol::Kafka;
        ensure!(
            self.servers()?.len() == 1 || is_kafka,
            "the {} connector does not take more than one `server`",
            self.protocol
        );
        self.check_access()?;
        ensure!(!self.routes.is_empty() || self.out.is_some(), "there is nothing to do: add [[in]] or [out]");
        for route in &self.routes {
            route.check(self.protocol).with_context(|| format!("[[in]] of the topic \"{}\"", route.topic))?;
        }
        let Some(out) = &self.out else { return Ok(()) };
        ensure!(!out.signals.is_empty(), "[out] needs `signals`, such as [\"*/alarm\"]");
        match (self.protocol, &out.topic) {
            (Protocol::Postgres | Protocol::Webhook, _) => {}
            (_, None) => bail!("[out] needs a `topic`"),
            (Protocol::Kafka, Some(topic)) => ensure!(topic.fields().count() == 0, "a Kafka topic has no {{fields}}"),
            (Protocol::Mqtt, Some(topic)) => ensure!(
                topic.fields().all(|field| field == "signal") && !topic.to_string().contains(['+', '#']),
                "the `topic` of [out] may hold {{signal}}, but no other field and no wildcard"
            ),
        }
        Ok(())
    }

    fn check_fields_belong(&self) -> Result<()> {
        use Protocol::{Kafka, Mqtt, Postgres, Webhook};
        let out = self.out.as_ref();
        let fields: [(_, _, &[_]); _] = [
            ("[[in]]", !self.routes.is_empty(), &[Mqtt, Kafka]),
            ("`topic`", out.is_some_and(|out| out.topic.is_some()), &[Mqtt, Kafka]),
            ("`retain`", out.is_some_and(|out| out.retain.is_some()), &[Mqtt]),
            ("`session_expiry_s`", self.session_expiry_s.is_some(), &[Mqtt]),
            ("`history`", out.is_some_and(|out| out.history), &[Postgres]),
            ("`database`", self.database.is_some(), &[Postgres]),
            ("[librdkafka]", !self.librdkafka.is_empty(), &[Kafka]),
            ("`server`", !self.server.is_empty(), &[Mqtt, Kafka, Postgres]),
            ("`username`", self.username.is_some(), &[Mqtt, Kafka, Postgres]),
            ("`password_file`", self.password_file.is_some(), &[Mqtt, Kafka, Postgres]),
            ("`url`", self.url.is_some(), &[Webhook]),
            ("`bearer_file`", self.bearer_file.is_some(), &[Webhook]),
        ];
        match fields.iter().find(|(_, is_given, takers)| *is_given && !takers.contains(&self.protocol)) {
            Some((field, ..)) => bail!("the {} connector does not take {field}", self.protocol),
            None => Ok(()),
        }
    }

    /// `[librdkafka]` may switch TLS on, but neither TLS nor its checks off.
    fn has_tls(&self) -> Result<bool> {
        let is_one_of = |key, values: &[&str]| {
            self.librdkafka.get(key).map(|given| values.iter().any(|value| given.trim().eq_ignore_ascii_case(value)))
        };
        let checks: [(_, &[_]); _] = [
            ("enable.ssl.certificate.verification", &["true", "t", "1"]),
            ("ssl.endpoint.identification.algorithm", &["https"]),
        ];
        for (key, values) in checks {
            ensure!(is_one_of(key, values) != Some(false), "certificates are always checked: take {key:?} out");
        }
        let has_tls = is_one_of("security.protocol", &["ssl", "sasl_ssl"]).unwrap_or(self.tls.is_some());
        ensure!(has_tls || self.tls.is_none(), "\"security.protocol\" would switch [tls] off: take one of them out");
        Ok(has_tls)
    }

    fn check_access(&self) -> Result<()> {
        let is_local = |host: &str| host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        let has_password = self.password_file.is_some();
        let is_secret = |key: &String| key == "sasl.password" || key.starts_with("sasl.oauthbearer.");
        let has_secret = has_password || self.bearer_file.is_some() || self.librdkafka.keys().any(is_secret);
        if !self.has_tls()? && !self.trusted_network && has_secret {
            let (secret, remedy) = match self.protocol {
                Protocol::Webhook => ("token", "use https, or add `trusted_network = true`"),
                _ => ("password", "add a [tls] table, or `trusted_network = true`"),
            };
            ensure!(
                self.protocol != Protocol::Kafka,
                "the password would go unprotected to every broker that `server` names, wherever it is: {remedy}"
            );
            ensure!(is_local(self.servers()?[0].0), "the {secret} would cross the network unprotected: {remedy}");
        }
        ensure!(self.username.is_some() || !has_password && self.protocol != Protocol::Postgres, "add a `username`");
        let is_paired = |tls: &Tls| tls.certificate.is_some() == tls.key.is_some();
        ensure!(self.tls.as_ref().is_none_or(is_paired), "[tls] takes both `certificate` and `key`, or neither");
        Ok(())
    }
}

fn read_secret(file: &Path) -> Result<String> {
    let text = std::fs::read_to_string(file).with_context(|| format!("cannot read {file:?}"))?;
    Ok(text.trim_end_matches(['\r', '\n']).into())
}

/// What the connector will do, a line for each thing.
impl fmt::Display for Config {
    fn fmt(&self, text: &mut fmt::Formatter<'_>) -> fmt::Result {
        let tls = if self.has_tls().unwrap_or_default() { "with" } else { "without" };
        writeln!(text, "{} at {}, {tls} TLS", self.identity(), self.server)?;
        self.routes.iter().try_for_each(|route| writeln!(text, "in: {route}"))?;
        let Some(out) = &self.out else { return Ok(()) };
        let tables = || format!("{}.latest{}", self.name, if out.history { " and its history" } else { "" });
        let hook = self.url.as_ref().map(|_| "its `url`".into());
        let target = out.topic.as_ref().map(Template::to_string).or(hook).unwrap_or_else(tables);
        writeln!(text, "out: {:?} to {target}", out.signals)
    }
}

#[cfg(test)]
mod tests {
    use super::{Protocol::*, *};

    const HEAD: &str = "name = 'grid'\nserver = '127.0.0.1:1'\n";

    fn load(protocol: Protocol, text: &str) -> Result<Config> {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("grid.toml"), text).unwrap();
        Config::load(protocol, &dir.path().join("grid.toml"))
    }

    #[test]
    fn a_mistake_is_refused_with_its_cause() {
        let route = |rest: &str| format!("{HEAD}[[in]]\nsource = 'a'\n{rest}");
        let out = |rest: &str| format!("{HEAD}[out]\nsignals = ['a']\n{rest}");
        let hook = |fields: &str| format!("name = 'a'\n{fields}\n[out]\nsignals = ['a']");
        let cases = [
            (Mqtt, HEAD.into(), "nothing to do"),
            (Mqtt, hook(""), "host and a port"),
            (Mqtt, hook("url = 'http://b.invalid'"), "does not take `url`"),
            (Mqtt, hook("server = 'b.invalid:1,c.invalid:1'"), "more than one `server`"),
            (Webhook, out(""), "does not take `server`"),
            (Webhook, hook(""), "needs a `url`"),
            (Webhook, hook("url = 'b.invalid/alarms'"), "needs a `url`"),
            (Webhook, hook("url = 'ftp://b.invalid'"), "needs a `url`"),
            (Webhook, hook("url = 'http://b.invalid:70000'"), "no number up to 65535"),
            (Webhook, hook("url = 'https://c:d@b.invalid'"), "no user or password"),
            (Webhook, hook("url = 'http://b.invalid'\n[tls]"), "begins with https://"),
            (Webhook, hook("url = 'http://b.invalid'\nbearer_file = 'd'"), "token would cross the network"),
            (Webhook, hook("url = 'http://b.invalid'") + "\ntopic = 'a'", "does not take `topic`"),
            (Mqtt, route("topic = 'a'\ntiem = 't'"), "line 6"),
            (Mqtt, route("topic = 'a'"), "at_least_once"),
            (Mqtt, route("topic = 'a/b{c}'\ntime = 't'"), "whole level"),
            (Mqtt, route("topic = '#/a'\ntime = 't'"), "whole level"),
            (Mqtt, route("topic = 'a'\ntime = 't'\ntime_zone = 'Mars/Olympus'"), "time zone"),
            (Mqtt, route("topic = '$share/g/a'\ntime = 't'"), "shared subscription"),
            (Kafka, route("topic = 'a/+'"), "Kafka topic"),
            (Kafka, route("topic = 'a'\nrevision = 'r'"), "needs a `time`"),
            (Kafka, route("topic = 'a'\nquality = 'q'"), "needs a `time`"),
            (Kafka, route("topic = 'a'\ninterval_ms = 5"), "two of"),
            (Kafka, route("topic = 'a'\nuntil = 'u'"), "two of"),
            (Kafka, route("topic = 'a'\ntime = 't'\nuntil = 'u'\ninterval_ms = 5"), "two of"),
            (Kafka, route("topic = 'a'\ntime = 't'\ninterval_ms = 0"), "nonzero"),
            (Postgres, route("topic = 'a'"), "does not take [[in]]"),
            (Postgres, out(""), "`username`"),
            (Kafka, out("topic = '{signal}'"), "no {fields}"),
            (Mqtt, out("topic = '{signal'"), "brace"),
            (Mqtt, out("topic = 'a'\nhistory = true"), "does not take `history`"),
            (Mqtt, out("topic = 'a'\n[tls]\nkey = 'k'"), "both"),
            (Mqtt, out("").replace("127.0.0.1", "mqtts://broker"), "host and a port"),
            (Mqtt, "name = 'a'\nserver = 'b.invalid:1'\nusername = 'c'\npassword_file = 'd'".into(), "unprotected"),
        ];
        for (protocol, text, cause) in cases {
            let said = format!("{:#}", load(protocol, &text).unwrap_err());
            assert!(said.contains(cause), "{text}\nexpected {cause:?}, got {said:?}");
        }
    }

    #[test]
    fn kafka_sends_no_secret_without_tls_and_checks_every_certificate() {
        let file = |rest: &str| format!("{HEAD}{rest}\n[[in]]\ntopic = 'a'\nsource = 'a'");
        let login = |rest: &str| file(&format!("username = 'u'\npassword_file = 'p'\n{rest}"));
        let refused = [
            (login(""), "every broker"),
            (file("[librdkafka]\n'security.protocol' = 'sasl_plaintext'\n'sasl.password' = 'p'"), "every broker"),
            (file("[librdkafka]\n'sasl.oauthbearer.client.secret' = 'p'"), "every broker"),
            (login("[tls]\n[librdkafka]\n'security.protocol' = 'SASL_PLAINTEXT'"), "switch [tls] off"),
            (login("[tls]\n[librdkafka]\n'enable.ssl.certificate.verification' = 'F'"), "always checked"),
            (login("[tls]\n[librdkafka]\n'ssl.endpoint.identification.algorithm' = 'none'"), "always checked"),
        ];
        for (text, cause) in refused {
            let said = format!("{:#}", load(Kafka, &text).unwrap_err());
            assert!(said.contains(cause), "{text}\nexpected {cause:?}, got {said:?}");
        }
        for rest in ["trusted_network = true", "[tls]", "[librdkafka]\n'security.protocol' = 'SASL_SSL'"] {
            load(Kafka, &login(rest)).unwrap();
        }
    }

    #[test]
    fn a_check_does_not_print_a_webhooks_path() {
        let config = load(Webhook, "name = 'a'\nurl = 'https://b.invalid/secret'\n[out]\nsignals = ['a']").unwrap();
        assert!(config.to_string().contains("b.invalid:443") && !config.to_string().contains("secret"));
    }

    #[test]
    fn a_file_from_windows_is_read_and_its_paths_start_at_its_folder() {
        let text = format!("\u{feff}{HEAD}[tls]\nca = 'ca.pem'\n[out]\nsignals = ['a']\ntopic = 'b'\n");
        let config = load(Mqtt, &text.replace('\n', "\r\n")).unwrap();
        assert_eq!(config.set_aside_file, config.tls.unwrap().ca.unwrap().with_file_name("grid.set-aside.jsonl"));
    }
}
