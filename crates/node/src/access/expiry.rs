//! When the certificates in use end. After that no node and no client gets in.

use super::{AUTHORITIES_FILE, IDENTITY_FILE};
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use std::time::{Duration, UNIX_EPOCH};
use wavefront_core::{Health, Status};
use x509_cert::Certificate;
use x509_cert::der::Decode;

const DAY_S: u64 = 86_400;
/// The alert rules have the same.
const NOTICE: Duration = Duration::from_secs(14 * DAY_S);

/// For each file, the Unix time at which the first of its certificates ends. A process runs one node.
static ENDS: Mutex<Vec<(&str, Duration)>> = Mutex::new(Vec::new());

pub fn note(authorities: &[u8], identity: &[u8]) {
    let end = |der: CertificateDer| Some(Certificate::from_der(&der).ok()?.tbs_certificate.validity.not_after);
    let first_end =
        |pem| CertificateDer::pem_slice_iter(pem).flatten().filter_map(end).map(|it| it.to_unix_duration()).min();
    let files = [(AUTHORITIES_FILE, authorities), (IDENTITY_FILE, identity)];
    *ENDS.lock() = files.into_iter().filter_map(|(file, pem)| Some((file, first_end(pem)?))).collect();
}

pub fn ends() -> Vec<(&'static str, Duration)> {
    ENDS.lock().clone()
}

/// The core knows nothing of certificates.
pub fn warn_in(status: &mut Status) {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    for (file, end) in ends().into_iter().filter(|(_, end)| *end < now + NOTICE) {
        let when = match end.checked_sub(now).map(|left| left.as_secs() / DAY_S) {
            None => "has expired".into(),
            Some(0) => "expires within a day".into(),
            Some(days) => format!("expires within {} days", days + 1),
        };
        let notice = format!("A certificate in {file} on {} {when}: renew it", status.name);
        status.problems.push(notice.clone());
        status.notices.push(notice);
        if status.health == Health::Healthy {
            status.health = Health::Degraded;
        }
    }
}
