"""TCP proxies on loopback that can stop forwarding without closing a connection, as a partition does."""

import contextlib
import socket
import threading

from nodelease.protocol.identifiers import split_address


class Proxies:
    def __init__(self):
        self.is_connected = threading.Event()
        self.is_connected.set()
        self._sockets = []

    def add_proxy(self, target_address):
        """Return the address of a new proxy to `target_address`."""
        listener = socket.create_server(("127.0.0.1", 0))
        self._sockets.append(listener)
        threading.Thread(
            target=self._accept_connections, args=(listener, target_address), daemon=True
        ).start()
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def close(self):
        self.is_connected.set()
        for open_socket in self._sockets:
            with contextlib.suppress(OSError):
                open_socket.shutdown(socket.SHUT_RDWR)
            open_socket.close()

    def _accept_connections(self, listener, target_address):
        while listener.fileno() >= 0:
            with contextlib.suppress(OSError):
                client, _ = listener.accept()
                self._sockets.append(client)
                try:
                    server = socket.create_connection(split_address(target_address))
                except ConnectionRefusedError:
                    client.close()
                    continue
                self._sockets.append(server)
                for pair in ((client, server), (server, client)):
                    threading.Thread(target=self._forward_data, args=pair, daemon=True).start()

    def _forward_data(self, source, destination):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.is_connected.wait()
                destination.sendall(data)
        self.is_connected.wait()
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
