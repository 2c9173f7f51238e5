"""An authenticated message channel over asyncio streams."""

import asyncio
import contextlib
import socket
import time
from collections.abc import AsyncIterator
from typing import Any

import msgspec

from partita.control import authentication
from partita.control.errors import VersionMismatchError
from partita.control.framing import HEADER_SIZE, FrameCodec, Message, parse_payload_size
from partita.control.messages import ClientHello, Hello, HelloReply, Refusal
from partita.model.version import __version__

HANDSHAKE_TIMEOUT_SECONDS = 5.0
CHANNEL_ERRORS = (OSError, EOFError)
"""What a closed, refused, timed-out or misbehaving connection raises."""
_READ_BYTES = 128 << 10


class Channel:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, codec: FrameCodec) -> None:
        self._reader = reader
        self._writer = writer
        self.codec = codec
        self._buffer = bytearray()
        self._is_sending_ended = False
        self.descriptor: int = writer.get_extra_info("socket").fileno()
        self.sent_at = time.monotonic()
        """When the latest message was queued."""

    @property
    def is_closed(self) -> bool:
        return self._writer.is_closing()

    @property
    def unsent_bytes(self) -> int:
        return self._writer.transport.get_write_buffer_size()

    def send_message(self, *messages: object) -> None:
        """Queues messages with one write. A closed connection drops them, which receive_message reports."""
        if not (self.is_closed or self._is_sending_ended):
            self.sent_at = time.monotonic()
            self._writer.write(b"".join(map(self.codec.encode_frame, messages)))

    async def exchange_hello(self, hello: Hello) -> None:
        """Raises VersionMismatchError if the driver refuses it."""
        if isinstance(reply := await self.send_request(hello, HelloReply), Refusal):
            raise VersionMismatchError(reply.reason)

    async def send_request(self, request: object, reply_type: Any) -> Any:
        self.send_message(request)
        return await self.receive_message(msgspec.msgpack.Decoder(reply_type))

    async def receive_message(self, decoder: msgspec.msgpack.Decoder[Message]) -> Message:
        return (await self.receive_messages(decoder, 1))[0]

    async def receive_messages(self, decoder: msgspec.msgpack.Decoder[Message], max_count: int) -> list[Message]:
        """Waits for one message, and adds those that have arrived with it."""
        buffer, messages = self._buffer, list[Message]()
        while len(messages) < max_count:
            header = bytes(buffer[:HEADER_SIZE])
            end = HEADER_SIZE + (parse_payload_size(header) if len(header) == HEADER_SIZE else 0)
            if len(buffer) >= end:
                payload = bytes(memoryview(buffer)[HEADER_SIZE:end])  # A slice of buffer would be a second copy.
                messages.append(self.codec.decode_frame(header, payload, decoder))
                del buffer[:end]
            elif messages:
                break
            elif content := await self._reader.read(max(end - len(buffer), _READ_BYTES)):
                buffer += content
            else:
                raise asyncio.IncompleteReadError(bytes(buffer), end)
        return messages

    async def flush(self) -> None:
        await self._writer.drain()

    def end_sending(self) -> None:
        """The peer reads the queued messages, and then the end of the stream."""
        self._is_sending_ended = True
        self._writer.write_eof()

    def close(self) -> None:
        """Closes at once, without waiting for a peer that has stopped reading."""
        self._writer.transport.abort()


async def connect_channel(host: str, port: int, secret: bytes) -> Channel:
    async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
        reader, writer = await asyncio.open_connection(host, port)
        try:
            greeting = await reader.readexactly(authentication.GREETING_SIZE)
            answer, keys = authentication.answer_greeting(secret, greeting)
            writer.write(answer)
            codec = keys.create_client_codec(await reader.readexactly(authentication.PROOF_SIZE))
        except BaseException:
            writer.transport.abort()
            raise
    return Channel(reader, writer, codec)


@contextlib.asynccontextmanager
async def connect_as_client(host: str, port: int, secret: bytes) -> AsyncIterator[Channel]:
    """Yields a channel to the driver for ClientRequest messages."""
    with contextlib.closing(await connect_channel(host, port, secret)) as channel:
        await channel.exchange_hello(ClientHello(__version__))
        yield channel


async def adopt_channel(connection: socket.socket, codec: FrameCodec) -> Channel:
    """For a connection that needs no handshake: another process has done it, or has created both ends."""
    return Channel(*await asyncio.open_connection(sock=connection, limit=_READ_BYTES), codec)


async def accept_channel(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, secret: bytes) -> Channel:
    # asyncio sets this only on sockets whose protocol number is explicit, which socket.create_server's is not.
    writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    greeting = authentication.create_greeting()
    writer.write(greeting)
    async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
        keys = authentication.verify_answer(secret, greeting, await reader.readexactly(authentication.ANSWER_SIZE))
    writer.write(keys.server_proof)
    return Channel(reader, writer, keys.create_server_codec())
