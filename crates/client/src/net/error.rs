use tonic::{Code, Status};
use wavefront_proto::{ERROR_KEY, OLDEST_KEY, RefusalCode, TAKEN_KEY};

/// What retrying cannot mend.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// An unknown name, a wrong type or something past a limit. Nothing was saved.
    #[error("{0}")]
    Invalid(String),
    /// The token is missing, unknown or revoked, or does not allow this.
    #[error("{0}")]
    Denied(String),
    #[error("no node served the request in time; the last one tried was {0}")]
    Unreachable(String),
    /// A node failed after a long answer had begun. Ask again, and all of it will be of a later wave.
    #[error("the answer broke off: {0}")]
    BrokeOff(String),
    /// Another cluster has taken over every address that the client was given, as after a restore. Connect anew.
    #[error("{0}")]
    OtherCluster(String),
    #[error("that history is gone, and the oldest wave to resume after is {oldest}: start again from a snapshot")]
    HistoryGone { oldest: u64 },
    /// This name's key has another name. No update was saved.
    #[error("{cause}")]
    NameTaken { name: String, cause: String },
    /// A signal shows an error, or has another type than was asked for.
    #[error("{0}")]
    NoValue(String),
    /// The batch is saved, exactly once. Only its receipt is lost.
    #[error("this batch was saved too long ago to tell its place, and was not applied again")]
    AlreadySaved,
    /// The cluster refused the batch for good, and its writer has stopped.
    #[error("{0}")]
    Rejected(String),
    /// A batch that was already sent may or may not be saved.
    #[error("the writer has stopped: {0}")]
    Stopped(String),
}

/// Why a call failed.
pub(super) enum Failure {
    /// Another node would say the same.
    Final(Error),
    Refused(String),
    Lost(String),
    OtherCluster(String),
}

impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        let text = |key| status.metadata().get(key).and_then(|value| value.to_str().ok());
        let message = status.message().to_owned();
        match text(ERROR_KEY).and_then(RefusalCode::from_str_name) {
            Some(RefusalCode::Unavailable | RefusalCode::Overloaded) => Self::Refused(message),
            Some(RefusalCode::OtherCluster) => Self::OtherCluster(message),
            Some(RefusalCode::HistoryGone) => {
                let oldest = text(OLDEST_KEY).and_then(|wave| wave.parse().ok()).unwrap_or(0);
                Self::Final(Error::HistoryGone { oldest })
            }
            Some(RefusalCode::NameTaken) => {
                let name = status.metadata().get_bin(TAKEN_KEY).and_then(|it| it.to_bytes().ok()).unwrap_or_default();
                Self::Final(Error::NameTaken { name: String::from_utf8_lossy(&name).into(), cause: message })
            }
            Some(_) => Self::Final(Error::Invalid(message)),
            None if matches!(status.code(), Code::Unauthenticated | Code::PermissionDenied) => {
                Self::Final(Error::Denied(message))
            }
            // An answer over this client's size limit.
            None if status.code() == Code::OutOfRange => Self::Final(Error::Invalid(message)),
            None => {
                let causes = std::iter::successors(std::error::Error::source(&status), |cause| cause.source());
                Self::Lost(causes.last().map_or(message, ToString::to_string))
            }
        }
    }
}
