"""A key may come as its number and later by its name, or the other way round. A copy must have it only once."""

from collections.abc import Iterable

_SECRET = bytes.fromhex(
    "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671f"
    "cb79e64eccc0e578825ad07dccff7221b8084674f743248ee03590e6813a264c"
    "3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8"
    "a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364"
)
_MASK = 2**64 - 1


class Spellings:
    """Of one copy's keys. It hashes nothing until the copy has had both numbers and names."""

    def __init__(self, keys: Iterable[int | str]) -> None:
        self._types = set(map(type, keys))
        self._by_number: dict[int, int | str] | None = None

    def former(self, key: int | str, keys: Iterable[int | str], *, stays: bool) -> int | str | None:
        """Notes the key's new spelling, and gives the one that it had among these `keys`."""
        self._types.add(type(key))
        if len(self._types) == 1:
            return None
        if self._by_number is None:
            self._by_number = {key_of(it): it for it in keys}
        number = key_of(key)
        former = self._by_number.pop(number, None)
        if stays:
            self._by_number[number] = key
        return former


def key_of(key: int | str) -> int:
    return key if isinstance(key, int) else _xxh3_64(key.encode()) >> 11


def _xxh3_64(text: bytes) -> int:
    """For 1 to 128 bytes, as a name has."""
    size = len(text)
    if size <= 3:
        mixed = text[0] << 16 | text[size // 2] << 24 | text[-1] | size << 8
        mixed ^= _word(_SECRET, 0, 4) ^ _word(_SECRET, 4, 4)
        mixed = _stir(_stir(mixed, 33, 0xC2B2AE3D27D4EB4F), 29, 0x165667B19E3779F9)
        return _stir(mixed, 32)
    if size <= 8:
        mixed = (_word(text, size - 4, 4) | _word(text, 0, 4) << 32) ^ _word(_SECRET, 8) ^ _word(_SECRET, 16)
        mixed = (mixed ^ mixed << 49 ^ mixed >> 15 ^ mixed << 24 ^ mixed >> 40) * 0x9FB21C651E98DF25 & _MASK
        return _stir((mixed ^ (mixed >> 35) + size) * 0x9FB21C651E98DF25 & _MASK, 28)
    if size <= 16:
        low = _word(text, 0) ^ _word(_SECRET, 24) ^ _word(_SECRET, 32)
        high = _word(text, size - 8) ^ _word(_SECRET, 40) ^ _word(_SECRET, 48)
        mixed = size + int.from_bytes(low.to_bytes(8, "little"), "big") + high + _fold(low, high)
    else:
        mixed = size * 0x9E3779B185EBCA87
        for step in range(0, (size + 1) // 2, 16):
            for at, secret in (step, 2 * step), (size - 16 - step, 2 * step + 16):
                mixed += _fold(*(_word(text, at + half) ^ _word(_SECRET, secret + half) for half in (0, 8)))
    return _stir(_stir(mixed & _MASK, 37, 0x165667919E3779F9), 32)


def _word(data: bytes, at: int, size: int = 8) -> int:
    return int.from_bytes(data[at : at + size], "little")


def _stir(number: int, shift: int, factor: int = 1) -> int:
    return (number ^ number >> shift) * factor & _MASK


def _fold(one: int, other: int) -> int:
    return one * other & _MASK ^ one * other >> 64
