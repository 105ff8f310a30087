"""Writers and sinks for a Wavefront cluster. They retry, move to another node and resume by themselves."""

from ._client import Client
from ._errors import (
    AlreadySaved,
    Denied,
    Error,
    HistoryGone,
    Invalid,
    NameTaken,
    NotSent,
    NoValue,
    OtherCluster,
    Rejected,
    Unreachable,
    Unsettled,
)
from ._sink import Sink
from ._values import Estimate, Frame, Gap, Gaps, Json, Key, Keyed, Receipt, Rows, Series, SignalError, Statement, Update
from ._writer import Writer

__version__ = "0.7.0"

__all__ = [
    "AlreadySaved",
    "Client",
    "Denied",
    "Error",
    "Estimate",
    "Frame",
    "Gap",
    "Gaps",
    "HistoryGone",
    "Invalid",
    "Json",
    "Key",
    "Keyed",
    "NameTaken",
    "NoValue",
    "NotSent",
    "OtherCluster",
    "Receipt",
    "Rejected",
    "Rows",
    "Series",
    "SignalError",
    "Sink",
    "Statement",
    "Unreachable",
    "Unsettled",
    "Update",
    "Writer",
]
