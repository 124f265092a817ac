//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250). The roster is the only authority.

use std::fmt;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use inquest_roster::{Hash, Member, PublicKey, SecretKey, Signature};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoClientAuth, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::{
    AlertDescription, CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName,
    Error, ServerConfig, SignatureAlgorithm, SignatureScheme,
};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};

use crate::directory::Directory;
use crate::resolver::Resolver;

const CONNECT_TIMEOUT: Duration = Duration::from_millis(2_500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
/// Without this, TCP backs off for minutes in a partition and stays silent after it heals.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(5);
const KEEPALIVE: Duration = Duration::from_secs(60);
/// rustls alone reads 4 KiB a system call.
const READ_BUFFER_BYTES: usize = 16 << 10;

const MESSAGES: &str = "inquest/1";
const OFFERS: &str = "inquest-roster/1";

/// The DER that precedes an Ed25519 key in a SubjectPublicKeyInfo.
const KEY_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 3, 0x21, 0];

pub(crate) type Stream = TlsStream<BufReader<TcpStream>>;

pub(crate) struct Dialer {
    key: Arc<CertifiedKey>,
    cluster: Hash,
    provider: Arc<CryptoProvider>,
    resolver: Resolver,
}

impl Dialer {
    pub fn new(key: SecretKey, cluster: Hash) -> Self {
        Self { key: certified(key), cluster, provider: provider(), resolver: Resolver::system() }
    }

    /// Succeeds only if the other end holds `member`'s key.
    pub async fn dial(&self, member: &Member) -> io::Result<Stream> {
        self.connect(member, MESSAGES).await
    }

    /// The same, to [offer](crate::offers) roster versions.
    pub async fn dial_to_offer(&self, member: &Member) -> io::Result<Stream> {
        self.connect(member, OFFERS).await
    }

    /// A bare connection, which proves no key.
    pub async fn reach(&self, member: &Member) -> io::Result<TcpStream> {
        TcpStream::connect(&self.resolver.resolve(&member.address).await?[..]).await
    }

    async fn connect(&self, member: &Member, protocol: &str) -> io::Result<Stream> {
        let builder = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(io::Error::other)?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Expect(member.key)));
        let own_key = AlwaysResolvesClientRawPublicKeys::new(self.key.clone());
        let mut config = match protocol {
            OFFERS => builder.with_no_client_auth(),
            _ => builder.with_client_cert_resolver(Arc::new(own_key)),
        };
        config.alpn_protocols = vec![named(protocol, self.cluster)];
        // Resuming would shorten a reconnect; that gain was not measured. It is off at both ends,
        // so that each connection proves its key against the current roster
        // (journal/runs/library-assumptions.md). Turn it on only if tickets end with a revocation.
        config.resumption = Resumption::disabled();

        let socket = timeout(CONNECT_TIMEOUT, self.reach(member)).await??;
        let name = ServerName::from(socket.peer_addr()?.ip());
        let handshake = TlsConnector::from(Arc::new(config)).connect(name, tuned(socket)?);
        Ok(timeout(HANDSHAKE_TIMEOUT, handshake).await??.into())
    }
}

pub(crate) struct Acceptor {
    cluster: Hash,
    for_keys: Arc<ServerConfig>,
    for_offers: Arc<ServerConfig>,
}

pub(crate) enum Accepted {
    /// The other end has proved that it holds this key.
    Listed(PublicKey, Stream),
    /// Anybody at all, who may [offer](crate::offers) roster versions.
    Offer(Stream),
}

impl Acceptor {
    pub fn new(key: SecretKey, directory: watch::Receiver<Arc<Directory>>) -> io::Result<Self> {
        let (cluster, key) = (directory.borrow().rosters.cluster(), certified(key));
        let config = |verifier: Arc<dyn ClientCertVerifier>, protocol| {
            let mut config = ServerConfig::builder_with_provider(provider())
                .with_protocol_versions(&[&rustls::version::TLS13])
                .map_err(io::Error::other)?
                .with_client_cert_verifier(verifier)
                .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key.clone())));
            config.alpn_protocols = vec![named(protocol, cluster)];
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.send_tls13_tickets = 0;
            io::Result::Ok(Arc::new(config))
        };
        let for_keys = config(Arc::new(Listed(directory)), MESSAGES)?;
        Ok(Self { cluster, for_keys, for_offers: config(Arc::new(NoClientAuth), OFFERS)? })
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<Accepted> {
        timeout(HANDSHAKE_TIMEOUT, self.shake_hands(socket)).await?
    }

    async fn shake_hands(&self, socket: TcpStream) -> io::Result<Accepted> {
        let begun = LazyConfigAcceptor::new(Default::default(), tuned(socket)?).await?;
        let offers = named(OFFERS, self.cluster);
        if begun.client_hello().alpn().is_some_and(|mut all| all.any(|it| it == offers)) {
            return Ok(Accepted::Offer(begun.into_stream(self.for_offers.clone()).await?.into()));
        }
        let stream = begun.into_stream(self.for_keys.clone()).await?;
        let presented = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let key = presented.ok_or(Error::NoCertificatesPresented).and_then(key_in);
        Ok(Accepted::Listed(key.map_err(io::Error::other)?, stream.into()))
    }
}

/// Whether a dial failed because the other end, in this cluster, holds another key than was expected.
pub(crate) fn is_other_key(error: &io::Error) -> bool {
    let inner = error.get_ref().and_then(|inner| inner.downcast_ref());
    matches!(inner, Some(Error::InvalidCertificate(_)))
}

/// Why a connection failed, in an operator's words.
pub(crate) fn explain(error: &io::Error) -> String {
    let text = match (error.kind(), error.get_ref().and_then(|inner| inner.downcast_ref())) {
        (_, Some(Error::AlertReceived(AlertDescription::AccessDenied))) => {
            "its roster does not list this key"
        }
        (_, Some(Error::AlertReceived(AlertDescription::NoApplicationProtocol))) => {
            "it belongs to another cluster, or speaks another protocol version"
        }
        (_, Some(Error::InvalidCertificate(_))) => "it does not hold the key that the roster lists",
        (io::ErrorKind::ConnectionRefused, _) => "connection refused",
        (io::ErrorKind::TimedOut, _) => "timed out",
        (io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset, _) => "connection lost",
        _ => return error.to_string(),
    };
    text.to_owned()
}

/// Ends a connection at both ends at once. A plain close would wait behind what is still to be repeated.
pub(crate) fn reset(stream: Stream) {
    let _ = SockRef::from(stream.get_ref().0.get_ref()).set_linger(Some(Duration::ZERO));
}

fn tuned(socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    let options = SockRef::from(&socket);
    options.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
    // Some sandboxed kernels lack this; connections work without it.
    #[cfg(target_os = "linux")]
    let _ = options.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT));
    keep_little_unsent(&socket);
    Ok(BufReader::with_capacity(READ_BUFFER_BYTES, socket))
}

/// Keeps bulk data in our queues, where a small message can overtake it, and out of the kernel's.
pub fn keep_little_unsent(_socket: &TcpStream) {
    #[cfg(target_os = "linux")]
    let _best_effort = SockRef::from(_socket).set_tcp_notsent_lowat(128 << 10);
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
}

/// Naming the cluster keeps two clusters apart even if they share a key.
fn named(protocol: &str, cluster: Hash) -> Vec<u8> {
    format!("{protocol}/{cluster}").into_bytes()
}

fn certified(key: SecretKey) -> Arc<CertifiedKey> {
    let presented = [&KEY_PREFIX[..], &key.public().0].concat();
    Arc::new(CertifiedKey::new(vec![presented.into()], Arc::new(OwnKey(key))))
}

fn key_in(presented: &CertificateDer<'_>) -> Result<PublicKey, Error> {
    let key = presented.strip_prefix(&KEY_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}

fn check_signature(
    message: &[u8],
    presented: &CertificateDer<'_>,
    signed: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    let key = key_in(presented)?;
    Signature::from_bytes(signed.signature())
        .filter(|_| signed.scheme == SignatureScheme::ED25519)
        .filter(|signature| key.verifies(message, signature))
        .map(|_| HandshakeSignatureValid::assertion())
        .ok_or(CertificateError::BadSignature.into())
}

/// TLS 1.3 signs messages that start with 64 spaces, which no statement does.
#[derive(Clone)]
struct OwnKey(SecretKey);

impl fmt::Debug for OwnKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.public().fmt(f)
    }
}

impl SigningKey for OwnKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for OwnKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).as_bytes().to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! verify_raw_ed25519 {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            presented: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            check_signature(message, presented, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

/// Accepts one key.
#[derive(Debug)]
struct Expect(PublicKey);

impl ServerCertVerifier for Expect {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let expected = key_in(presented)? == self.0;
        expected.then(ServerCertVerified::assertion).ok_or(CertificateError::UnknownIssuer.into())
    }

    verify_raw_ed25519!();
}

/// Accepts the keys of active nodes and of operators.
#[derive(Debug)]
struct Listed(watch::Receiver<Arc<Directory>>);

impl ClientCertVerifier for Listed {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let listed = self.0.borrow().party(&key_in(presented)?).is_some();
        let denied = CertificateError::ApplicationVerificationFailure;
        listed.then(ClientCertVerified::assertion).ok_or(denied.into())
    }

    verify_raw_ed25519!();
}
