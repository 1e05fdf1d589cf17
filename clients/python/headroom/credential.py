"""A caller's token and CA."""

import contextlib
import json
import os
import re
import ssl
import stat
from dataclasses import dataclass
from typing import Self


@dataclass(frozen=True, repr=False)
class Credential:
    token: str
    tls: ssl.SSLContext | None

    @classmethod
    def of(cls, token: str, ca: str) -> Self:
        """Takes a token as an editor or a shell may have saved it. An error of http.client's would quote it."""
        token = token.removeprefix("\ufeff").strip()
        if not re.fullmatch("[!-~]*", token):
            raise ValueError("the token is not one word of ASCII; a token file holds only the token")
        return cls(token, ssl.create_default_context(cadata=ca) if ca else None)


class CredentialFile:
    """A file such as client.json, which an operator may replace while the program runs."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self._path = os.path.abspath(path)
        self._last = self._version(), self._read()

    def latest(self) -> Credential:
        """While the file is missing or half written, this is what it held before."""
        with contextlib.suppress(OSError, ValueError, LookupError, TypeError):
            if (version := self._version()) != self._last[0]:
                self._last = version, self._read()
        return self._last[1]

    def _version(self) -> tuple[int, int, int] | None:
        """A pipe has none, since it can be read only once."""
        state = os.stat(self._path)
        return (state.st_ino, state.st_size, state.st_ctime_ns) if stat.S_ISREG(state.st_mode) else None

    def _read(self) -> Credential:
        with open(self._path, encoding="utf-8-sig") as text:
            fields = json.load(text)
        return Credential.of(fields["token"] or "", fields.get("ca") or "")
