"""An authenticated message channel over asyncio streams."""

import asyncio
import socket

import msgspec

from partita.control import authentication
from partita.control.framing import HEADER_SIZE, FrameCodec, Message, parse_payload_size

HANDSHAKE_TIMEOUT_SECONDS = 5.0
CHANNEL_ERRORS = (OSError, EOFError)
"""What a closed, refused, timed-out or misbehaving connection raises."""


class Channel:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, codec: FrameCodec) -> None:
        self._reader = reader
        self._writer = writer
        self._codec = codec

    @property
    def is_closed(self) -> bool:
        return self._writer.is_closing()

    @property
    def unsent_bytes(self) -> int:
        return self._writer.transport.get_write_buffer_size()

    def send_message(self, message: object) -> None:
        """Queues a message. It is dropped if the connection is closed, which receive_message reports."""
        if not self.is_closed:
            self._writer.write(self._codec.encode_frame(message))

    async def receive_message(self, decoder: msgspec.msgpack.Decoder[Message]) -> Message:
        return self.decode_frame(await self.receive_frame(), decoder)

    async def receive_frame(self) -> tuple[bytes, bytes]:
        header = await self._reader.readexactly(HEADER_SIZE)
        return header, await self._reader.readexactly(parse_payload_size(header))

    def decode_frame(self, frame: tuple[bytes, bytes], decoder: msgspec.msgpack.Decoder[Message]) -> Message:
        """Frames must be decoded in the order of their arrival."""
        return self._codec.decode_frame(*frame, decoder)

    async def flush(self) -> None:
        await self._writer.drain()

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


async def accept_channel(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, secret: bytes) -> Channel:
    # asyncio sets this only on sockets whose protocol number is explicit, which socket.create_server's is not.
    writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    greeting = authentication.create_greeting()
    writer.write(greeting)
    async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
        keys = authentication.verify_answer(secret, greeting, await reader.readexactly(authentication.ANSWER_SIZE))
    writer.write(keys.server_proof)
    return Channel(reader, writer, keys.create_server_codec())
