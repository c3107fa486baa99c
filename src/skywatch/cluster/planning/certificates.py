"""A cluster's own certificate authority, and the certificate of each machine."""

import contextlib
import datetime
import hashlib
import ipaddress
from pathlib import Path
from typing import Final, NamedTuple, Self

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from skywatch.base.errors import InputError
from skywatch.base.private import write_private
from skywatch.cluster.config import AUTHORITY_KEY, Machine, Tls

LIFETIME: Final = datetime.timedelta(days=3650)
_VALID_FROM: Final = datetime.datetime(1970, 1, 1)  # where a clock with a dead battery may start
_PEM: Final = serialization.Encoding.PEM
_KEY_INFO: Final = serialization.PublicFormat.SubjectPublicKeyInfo


class Authority(NamedTuple):
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    @classmethod
    def create(cls, cluster_id: str) -> Self:
        key = _new_key()
        name = _name(f"Skywatch cluster {cluster_id} {key_id(key.public_key())[:8]}")
        usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
        draft = (
            _draft(name, key.public_key(), name)
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(usage, critical=True)  # signs certificates and revocation lists only
        )
        return cls(draft.sign(key, hashes.SHA256()), key)

    @classmethod
    def read(cls, tls: Tls, path: Path) -> Self:
        """The one whose key is in that file, if the machine trusts it."""
        try:
            key = _read_key(path)
        except (ValueError, TypeError) as error:
            raise InputError(
                f"{path} is not an authority's key, such as {AUTHORITY_KEY}"
            ) from error
        for certificate in x509.load_pem_x509_certificates(tls.ca.read_bytes()):
            if certificate.public_key() == key.public_key():
                return cls(certificate, key)
        raise InputError(f"{path} is not the key of this cluster's authority")

    @property
    def pem(self) -> bytes:
        return self.certificate.public_bytes(_PEM)

    def save_key(self, path: Path) -> None:
        _write_key(path, self.key)

    def enrol(self, machine: Machine, tls: Tls, *, keep_key: bool = False) -> str:
        """Write a new machine's files, and give the id of its key."""
        public_key = _public_half(_read_key(tls.key)) if keep_key else new_key_in(tls.key)
        write_private(tls.cert, self.certify(machine, public_key))
        write_private(tls.ca, self.pem)
        return key_id_in(tls.cert.read_bytes())

    def certify(self, machine: Machine, public_key: bytes) -> bytes:
        key = serialization.load_pem_public_key(public_key)
        assert isinstance(key, ec.EllipticCurvePublicKey)
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        draft = (
            _draft(_name(machine.name), key, self.certificate.subject)
            .add_extension(x509.SubjectAlternativeName([_host_name(machine.host)]), critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(issuer, critical=False)
        )
        return draft.sign(self.key, hashes.SHA256()).public_bytes(_PEM)


def key_id(key: CertificatePublicKeyTypes) -> str:
    """As nats-server names a pinned key."""
    return hashlib.sha256(key.public_bytes(serialization.Encoding.DER, _KEY_INFO)).hexdigest()


def key_id_in(certificate: bytes) -> str:
    """PEM."""
    return key_id(x509.load_pem_x509_certificate(certificate).public_key())


def name_in(certificate: bytes) -> str:
    """Of the machine that it was made for. PEM."""
    subject = x509.load_pem_x509_certificate(certificate).subject
    return str(subject.get_attributes_for_oid(NameOID.COMMON_NAME)[0].value)


def key_id_at(path: Path) -> str:
    return key_id(_read_key(path).public_key())


def new_key_in(path: Path) -> bytes:
    """Gives its public half."""
    _write_key(path, key := _new_key())
    return _public_half(key)


def _public_half(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.public_key().public_bytes(_PEM, _KEY_INFO)


def backdate(tls: Tls) -> None:
    """Earlier releases' certificates were valid only from when they were made.

    Keys and names stay, so every copy of the old authority still vouches for the new ones. A full
    disk, or files that are not the cluster's own, must not keep the machine from starting.
    """
    with contextlib.suppress(OSError, ValueError, InvalidSignature, InputError):
        authority = Authority.read(tls, tls.ca.with_name(AUTHORITY_KEY))
        for path in (tls.ca, tls.cert):
            old = x509.load_pem_x509_certificate(path.read_bytes())
            if old.not_valid_before_utc.timestamp() > 0:
                new = x509.CertificateBuilder(
                    issuer_name=old.issuer,
                    subject_name=old.subject,
                    public_key=old.public_key(),
                    serial_number=x509.random_serial_number(),
                    not_valid_before=_VALID_FROM,
                    not_valid_after=old.not_valid_after_utc.replace(tzinfo=None),
                    extensions=list(old.extensions),
                ).sign(authority.key, hashes.SHA256())
                new.verify_directly_issued_by(authority.certificate)
                write_private(path, new.public_bytes(_PEM))


def _new_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def _read_key(path: Path) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(path.read_bytes(), None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise TypeError(f"{path} holds a key of another kind")
    return key


def _write_key(path: Path, key: ec.EllipticCurvePrivateKey) -> None:
    plain = serialization.NoEncryption()
    write_private(path, key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, plain))


def _name(common: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common)])


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _draft(
    subject: x509.Name, key: ec.EllipticCurvePublicKey, issuer: x509.Name
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    return x509.CertificateBuilder(
        issuer_name=issuer,
        subject_name=subject,
        public_key=key,
        serial_number=x509.random_serial_number(),
        not_valid_before=_VALID_FROM,
        not_valid_after=now + LIFETIME,
    ).add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
