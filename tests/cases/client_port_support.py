"""A mock of the client port of one faulty node."""

import contextlib
import ctypes
import ctypes.util
import hashlib
import hmac
import os
import socketserver
import struct
import threading

from signing_support import sign_message

QUERY_REQUEST_TAG, REPLY_TAG = 1, 4


def encode_vector(length_size, data):
    return len(data).to_bytes(length_size) + data


def expand_label(secret, label, context=b"", length=32):
    info = length.to_bytes(2) + encode_vector(1, b"tls13 " + label) + encode_vector(1, context)
    return hmac.digest(secret, info + b"\1", "sha256")[:length]


def compute_x25519(scalar, point):
    prime, x1 = 2**255 - 19, int.from_bytes(point, "little")
    pairs = [(1, 0), (x1, 1)]
    for bit in map(int, bin(scalar)[2:]):
        (x2, z2), (x3, z3) = pairs[bit], pairs[1 - bit]
        sum_square, difference_square = (x2 + z2) ** 2, (x2 - z2) ** 2
        left, right, gap = (x3 - z3) * (x2 + z2), (x3 + z3) * (x2 - z2), sum_square - difference_square
        pairs[1 - bit] = (left + right) ** 2 % prime, x1 * (left - right) ** 2 % prime
        pairs[bit] = sum_square * difference_square % prime, gap * (sum_square + 121665 * gap) % prime
    return (pairs[0][0] * pow(pairs[0][1], -1, prime) % prime).to_bytes(32, "little")


class RecordCipher:
    """AES-128-GCM for one direction of TLS 1.3, through libcrypto."""

    def __init__(self, secret):
        self.key, self.iv = expand_label(secret, b"key", length=16), expand_label(secret, b"iv", length=12)
        self.sequence_number = 0
        self.library = ctypes.CDLL(ctypes.util.find_library("crypto"))
        self.library.EVP_CIPHER_CTX_new.restype = self.library.EVP_aes_128_gcm.restype = ctypes.c_void_p

    def apply_keystream(self, header, data):
        """Returns the output and the tag. It also decrypts, without authentication."""
        library, nonce = self.library, (int.from_bytes(self.iv) ^ self.sequence_number).to_bytes(12)
        self.sequence_number += 1
        context, length = ctypes.c_void_p(library.EVP_CIPHER_CTX_new()), ctypes.byref(ctypes.c_int())
        output, tag = ctypes.create_string_buffer(len(data)), ctypes.create_string_buffer(16)
        library.EVP_EncryptInit_ex(context, ctypes.c_void_p(library.EVP_aes_128_gcm()), None, self.key, nonce)
        library.EVP_EncryptUpdate(context, None, length, header, len(header))
        library.EVP_EncryptUpdate(context, output, length, data, len(data))
        library.EVP_EncryptFinal_ex(context, tag, length)
        library.EVP_CIPHER_CTX_ctrl(context, 0x10, 16, tag)  # EVP_CTRL_GCM_GET_TAG
        library.EVP_CIPHER_CTX_free(context)
        return output.raw, tag.raw


class ClientPortHandler(socketserver.StreamRequestHandler):
    """The server side of a client port: TLS 1.3 with a raw public key, and then frames."""

    disable_nagle_algorithm = True

    def read_record(self):
        header = self.rfile.read(5)
        if len(header) < 5:
            raise ConnectionError("the connection is closed")
        body = self.rfile.read(int.from_bytes(header[3:]))
        return self.read_record() if header[0] == 20 else body  # 20 is change_cipher_spec.

    def write_record(self, cipher, content_type, data):
        for start in range(0, len(data), 16_000):
            part = data[start : start + 16_000] + bytes([content_type])
            header = b"\x17\3\3" + (len(part) + 16).to_bytes(2)
            self.wfile.write(header + b"".join(cipher.apply_keystream(header, part)))

    def run_handshake(self):
        transcript = self.read_record()
        key_share = transcript[transcript.index(b"\0\x1d\0\x20", 39 + transcript[38]) + 4 :][:32]
        scalar = int.from_bytes(os.urandom(31)) << 3 | 1 << 254
        extensions = b"\0\x2b\0\2\3\4\0\x33\0\x24\0\x1d\0\x20" + compute_x25519(scalar, b"\x09")
        hello = (
            b"\3\3" + os.urandom(32) + transcript[38 : 39 + transcript[38]] + b"\x13\1\0" + encode_vector(2, extensions)
        )
        hello = b"\2" + encode_vector(3, hello)
        self.wfile.write(b"\x16\3\3" + encode_vector(2, hello))
        transcript += hello
        hello_length, secret = len(transcript), hmac.digest(bytes(32), bytes(32), "sha256")

        def hash_transcript():
            return hashlib.sha256(transcript).digest()

        def advance_secret(key_material):
            return hmac.digest(expand_label(secret, b"derived", hashlib.sha256().digest()), key_material, "sha256")

        secret = advance_secret(compute_x25519(scalar, key_share))
        server_secret = expand_label(secret, b"s hs traffic", hash_transcript())
        key_info = bytes.fromhex("302a300506032b6570032100") + sign_message(self.server.key_path, b"")[0]
        transcript += b"\x08" + encode_vector(3, encode_vector(2, b"\0\x13\0\1\2\0\x14\0\1\2"))
        transcript += b"\x0b" + encode_vector(3, b"\0" + encode_vector(3, encode_vector(3, key_info) + b"\0\0"))
        signature = sign_message(
            self.server.key_path, b" " * 64 + b"TLS 1.3, server CertificateVerify\0" + hash_transcript()
        )[1]
        transcript += b"\x0f" + encode_vector(3, b"\x08\x07" + encode_vector(2, signature))
        finished = hmac.digest(expand_label(server_secret, b"finished"), hash_transcript(), "sha256")
        transcript += b"\x14" + encode_vector(3, finished)
        self.write_record(RecordCipher(server_secret), 22, transcript[hello_length:])
        self.read_record()  # The client's Finished
        secret = advance_secret(bytes(32))
        self.read_cipher, self.write_cipher = (
            RecordCipher(expand_label(secret, label, hash_transcript())) for label in (b"c ap traffic", b"s ap traffic")
        )

    def read_frame(self):
        while len(self.buffer) < (end := 5 + int.from_bytes(self.buffer[:4], "little")):
            self.buffer += self.read_cipher.apply_keystream(b"", self.read_record()[:-16])[0][:-1]
        frame, self.buffer = self.buffer[5:end], self.buffer[end:]
        return frame

    def write_frame(self, payload):
        with self.write_lock:
            self.write_record(self.write_cipher, 23, struct.pack("<IB", len(payload), 0) + payload)

    def answer_request(self, frame):
        with contextlib.suppress(OSError):
            self.write_frame(bytes([REPLY_TAG]) + frame[1:9] + self.server.answer_query(frame[9:]))

    def handle(self):
        self.buffer, self.write_lock = b"", threading.Lock()
        with contextlib.suppress(OSError):
            self.run_handshake()
            self.read_frame()
            self.write_frame(b"\1\1\1\1\1" + bytes(32))  # Ok, with every scope and the initial incarnation
            while True:
                if (frame := self.read_frame())[0] == QUERY_REQUEST_TAG:
                    threading.Thread(target=self.answer_request, args=[frame], daemon=True).start()


class MockServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
