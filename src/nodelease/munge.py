"""MUNGE credentials, through libmunge. Each call blocks until munged answers."""

import contextlib
import ctypes
import functools
import hashlib
import os
import ssl
from collections.abc import Iterator
from ctypes import byref, c_char_p, c_int, c_uint, c_void_p

from nodelease.protocol.errors import UnauthenticatedError, UnavailableError

_OPTION_SOCKET = 8  # MUNGE_OPT_SOCKET
_FIRST_CREDENTIAL_ERROR = 8  # EMUNGE_BAD_CRED. Lower codes are failures of munged.


@functools.cache
def _load_library() -> ctypes.CDLL:
    try:
        library = ctypes.CDLL("libmunge.so.2")
    except OSError as error:
        raise UnavailableError(f"MUNGE is not installed on {os.uname().nodename}: {error}") from None
    library.munge_ctx_create.restype = c_void_p
    library.munge_ctx_strerror.restype = c_char_p
    return library


@contextlib.contextmanager
def _open_context(socket_path: str | None) -> Iterator[tuple[ctypes.CDLL, c_void_p, c_void_p]]:
    """Also yield a pointer for a result that the library allocates."""
    library = _load_library()
    context, result = c_void_p(library.munge_ctx_create()), c_void_p()
    try:
        if socket_path is not None:
            _check_code(library.munge_ctx_set(context, _OPTION_SOCKET, os.fsencode(socket_path)), context)
        yield library, context, result
    finally:
        library.free(result)
        library.munge_ctx_destroy(context)


def _check_code(code: int, context: c_void_p) -> None:
    if code:
        cause = (_load_library().munge_ctx_strerror(context) or b"error %d" % code).decode(errors="replace")
        if code < _FIRST_CREDENTIAL_ERROR:
            raise UnavailableError(f"munged on {os.uname().nodename} has failed: {cause}")
        raise UnauthenticatedError(f"MUNGE rejects the credential: {cause.lower()}")


def encode_credential(payload: bytes, socket_path: str | None) -> str:
    """Without `socket_path`, the library uses its default."""
    with _open_context(socket_path) as (library, context, credential):
        _check_code(library.munge_encode(byref(credential), context, payload, len(payload)), context)
        return ctypes.string_at(credential).decode()


def decode_credential(credential: str, socket_path: str) -> tuple[int, bytes]:
    """Return the user id of the process that has encoded it, and its payload."""
    length, user_id = c_int(), c_uint()
    with _open_context(socket_path) as (library, context, payload):
        code = library.munge_decode(
            credential.encode(), context, byref(payload), byref(length), byref(user_id), None
        )
        _check_code(code, context)
        return user_id.value, ctypes.string_at(payload, length.value) if payload else b""


def list_authority_digests(authority_file: str) -> list[str]:
    """Return what tells a site from another with the same MUNGE key, for `LoginPayload`."""
    certificates = ssl.create_default_context(cafile=authority_file).get_ca_certs(binary_form=True)
    return [hashlib.sha256(certificate).hexdigest() for certificate in certificates]
