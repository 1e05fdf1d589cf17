"""A time limit for a whole HTTP exchange. A socket's timeout bounds only each read."""

import http.client
import io
import socket
import time
from typing import Any, cast


class Deadline:
    def __init__(self, timeout: float) -> None:
        self._end = time.monotonic() + timeout

    def left(self) -> float:
        if (left := self._end - time.monotonic()) <= 0:
            raise TimeoutError
        return left

    def bind(self, connection: http.client.HTTPConnection) -> None:
        """Has a connection's next request and response raise TimeoutError at the deadline."""

        def respond(sock: socket.socket, debuglevel: int = 0, method: str | None = None) -> http.client.HTTPResponse:
            response = http.client.HTTPResponse(sock, debuglevel, method)
            response.fp = io.BufferedReader(_Reader(response.fp.detach(), sock, self))
            return response

        connection.sock.settimeout(self.left())
        connection.response_class = cast(type[http.client.HTTPResponse], respond)


class _Reader(io.RawIOBase):
    def __init__(self, raw: io.RawIOBase, sock: socket.socket, deadline: Deadline) -> None:
        self._raw, self._sock, self._deadline = raw, sock, deadline

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int | None:
        self._sock.settimeout(self._deadline.left())
        return self._raw.readinto(buffer)

    def close(self) -> None:
        self._raw.close()
        super().close()
