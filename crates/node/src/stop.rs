//! SIGTERM ends the process, but a leader first hands over.

use crate::mailbox::{Mailbox, Message};
use crate::process;
use signal_hook::consts::SIGTERM;
use signal_hook::iterator::Signals;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// The node gives up on a handover well before this, unless its thread hangs.
const PATIENCE: Duration = Duration::from_secs(2);

/// Gives the place for the node's mailbox. Until that is there, the signal ends the process at once.
pub fn watch() -> io::Result<Arc<OnceLock<Arc<Mailbox>>>> {
    let (mut signals, place) = (Signals::new([SIGTERM])?, Arc::<OnceLock<Arc<Mailbox>>>::default());
    let mailbox = place.clone();
    process::named("stop").spawn(move || {
        signals.forever().next();
        if let Some(mailbox) = mailbox.get() {
            mailbox.send(Message::Stop);
            std::thread::sleep(PATIENCE);
        }
        end()
    })?;
    Ok(place)
}

/// As the signal would have. The first process of a container cannot die of its own signal.
pub fn end() -> ! {
    if !rustix::process::getpid().is_init() {
        let _ = signal_hook::low_level::emulate_default_handler(SIGTERM);
    }
    signal_hook::low_level::exit(128 + SIGTERM)
}
