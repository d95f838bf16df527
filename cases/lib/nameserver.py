"""Name servers for fleets whose sites have host names."""

import contextlib
import socket
import struct
import threading

from harness import DIR, sh


class Names:
    """The only servers in resolv.conf. Like most, they rotate a name's addresses with each answer."""

    def __init__(self, *addresses: str, ttl_seconds: int = 0) -> None:
        # The addresses of each name, by its first label.
        self.table: dict[str, list[str]] = {}
        # The servers that do not answer.
        self.silent: set[str] = set()
        self.ttl_seconds = ttl_seconds
        with open(f"{DIR}/resolv.conf", "w") as file:
            for address in addresses:
                server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
                server.bind((address, 53))
                threading.Thread(target=self._serve, args=[server, address], daemon=True).start()
                print("nameserver", address, file=file)
        sh(f"mount --bind {file.name} /etc/resolv.conf")

    def _serve(self, server: socket.socket, address: str) -> None:
        while True:
            query, asker = server.recvfrom(1500)
            if address not in self.silent:
                with contextlib.suppress(OSError):
                    server.sendto(self._answer(query), asker)

    def _answer(self, query: bytes) -> bytes:
        end = query.index(0, 12)
        name, wants_ipv4 = query[13 : 13 + query[12]].decode(), query[end + 1 : end + 3] == b"\0\1"
        known = self.table.get(name)
        given = known if known and wants_ipv4 else []
        if len(given) > 1:
            self.table[name] = given[1:] + given[:1]
        record = struct.pack(">HHHIH", 0xC00C, 1, 1, self.ttl_seconds, 4)
        head = query[:2] + struct.pack(">5H", 0x8580 if known else 0x8583, 1, len(given), 0, 0)
        return head + query[12 : end + 5] + b"".join(record + socket.inet_aton(ip) for ip in given)
