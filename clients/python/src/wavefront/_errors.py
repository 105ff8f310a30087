"""What retrying cannot mend."""

from typing import Any


class Error(Exception):
    """The base of all errors of this package."""


class Invalid(Error):
    """An unknown name, a wrong type or something past a limit. Nothing was saved."""


class NameTaken(Invalid):
    """A name's key has another name. No update was saved."""


class Denied(Error):
    """The token is missing or unknown, or does not allow this."""


class Unreachable(Error):
    """No node served the request in time."""


class OtherCluster(Error):
    """Another cluster has taken over every address that the client was given, as after a restore. Connect anew."""


class Unsettled(Error):
    """The writer holds the batch, which may or may not be saved. `Writer.settle` saves it at most once."""


class NotSent(Error):
    """The writer has not taken the batch. Write it again, once `Writer.settle` has ended the thread's last."""


class AlreadySaved(Error):
    """The batch is saved, exactly once. Only its receipt is lost."""


class Rejected(Error):
    """The batch's `seq` is not the writer's next, and was not saved with these updates. Nothing was saved."""

    def __init__(self, message: str, expected: int | None = None) -> None:
        super().__init__(message)
        self.expected = expected
        """The writer's next `seq`, if the batch skipped it."""


class HistoryGone(Error):
    """That wave is no longer kept."""

    def __init__(self, message: str, oldest: int = 0) -> None:
        super().__init__(message)
        self.oldest = oldest
        """The oldest wave to resume after."""


class Outdated(Error):
    """The command did nothing, since it may be a late copy. The client sends it again, so no caller sees this."""

    def __init__(self, message: str, as_of: int) -> None:
        super().__init__(message)
        self.as_of = as_of


class NoValue(Error):
    """A signal shows an error, or has another type than was asked for."""


def refusal(body: dict[str, Any]) -> Error:
    """The error for an answer that any other node would give too."""
    message = body["message"]
    match body["error"]:
        case "already_saved":
            return AlreadySaved(message)
        case "sequence_gap" | "sequence_reused":
            return Rejected(message, body.get("expected"))
        case "history_gone":
            return HistoryGone(message, body["oldest"])
        case "outdated":
            return Outdated(message, body["as_of"])
        case "name_taken":
            return NameTaken(message)
        case "unauthenticated" | "forbidden":
            return Denied(message)
        case _:
            return Invalid(message)
