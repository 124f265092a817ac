use inquest_roster::{
    Amendment, Format, Member, NodeId, Roster, SecretKey, Standing, Time, Timing, decode,
};
use tokio::io::{duplex, join, sink};

use super::*;

const LONG_BYTES: usize = 1 << 19;

/// A node at version 0 that adopts what it is offered.
struct Taker {
    directory: watch::Sender<Arc<Directory>>,
    arriving: Arriving,
}

impl Taker {
    fn behind(rosters: &Rosters) -> Self {
        let directory = watch::Sender::new(Arc::new(Directory::new(rosters.up_to(0).unwrap(), 0)));
        Self { directory, arriving: Arriving::default() }
    }

    fn rosters(&self) -> Rosters {
        self.directory.borrow().rosters.clone()
    }

    async fn take(&self, stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Error {
        let adopt = |offer: Bytes| {
            let Ok((known, versions)) = decode::<(u32, Vec<Amendment>)>(&offer) else { return };
            let rosters = self.rosters().amended_after(known, &versions).unwrap();
            self.directory.send_replace(Arc::new(Directory::new(rosters, 0)));
        };
        take(stream, self.directory.subscribe(), &self.arriving, adopt).await.unwrap_err()
    }

    /// From one that sends these bytes, and then stalls.
    async fn take_stalling(&self, bytes: &[u8]) -> io::Error {
        let (silent, _open) = duplex(1);
        self.take(join(AsyncReadExt::chain(bytes, silent), sink())).await
    }

    fn held_bytes(&self) -> usize {
        self.arriving.0.lock().values().filter_map(Weak::upgrade).map(|it| it.lock().len()).sum()
    }
}

/// Each amendment has rules of so many bytes. A chain that is not in the first format notes the end of
/// a log in every other one.
fn chain(format: Format, lengths: impl IntoIterator<Item = usize>) -> Rosters {
    let (root, key) = (SecretKey::from_seed([1; 32]), SecretKey::from_seed([2; 32]).public());
    let node = Member { name: "a".into(), key, address: "a:1".into(), standing: Standing::Active };
    let (operators, program, timing) = (Vec::new(), String::new(), Timing::default());
    let first = Roster { version: 0, nodes: [node].into(), operators, program, timing };
    let founded = Rosters::found_in(format, &root, first).unwrap();
    (1..).zip(lengths).fold(founded, |rosters, (version, length)| {
        let program = format!("{version}{}", " ".repeat(length));
        let next = Roster { version, program, ..rosters.latest().clone() };
        let ends = Vec::from_iter((version % 2 == 0).then_some((NodeId(0), Time(1), None)));
        rosters.extended_noting(format, &root, next, ends).unwrap()
    })
}

#[tokio::test(start_paused = true)]
async fn versions_of_any_length_and_format_pass_on_one_connection() {
    for format in [Format::First, Format::Second, Format::Third] {
        let near_the_limit = SHORT_OFFER_BYTES - 150..SHORT_OFFER_BYTES;
        let rosters = chain(format, [0; 300].into_iter().chain(near_the_limit).chain([LONG_BYTES]));
        let (taker, (giving, taking)) = (Taker::behind(&rosters), duplex(1 << 16));
        let (given, _) = tokio::join!(give(giving, &rosters), taker.take(taking));
        assert!(given.is_ok() && taker.rosters().extends(&rosters));
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_offer_passes_while_later_junk_and_stalled_copies_come() {
    let rosters = chain(Format::Second, [LONG_BYTES]);
    let (taker, real) = (Taker::behind(&rosters), offer(&rosters, 0).unwrap());
    let (mut sender, stream) = duplex(real.len());
    let mut taking = Box::pin(taker.take(stream));
    let (early, late) = real.split_at(real.len() * 3 / 4);
    sender.write_all(early).await.unwrap();
    assert!(timeout(TIMEOUT / 4, &mut taking).await.is_err());

    let length = (MAX_MESSAGE_BYTES as u32 | LONG).to_le_bytes();
    let junk = [&length[..], &vec![7; MAX_MESSAGE_BYTES]].concat();
    let copy = &real[..real.len() - 1];
    let mut others = [&junk[..], copy, copy].map(|bytes| Box::pin(taker.take_stalling(bytes)));
    for other in &mut others {
        assert!(timeout(TIMEOUT / 8, other).await.is_err());
    }
    assert_eq!(taker.held_bytes(), LONG_BYTES);

    sender.write_all(late).await.unwrap();
    taking.await;
    assert!(taker.rosters().extends(&rosters));
}

#[tokio::test(start_paused = true)]
async fn an_offer_that_is_false_or_too_long_is_refused_at_once_and_leaves_nothing() {
    let rosters = chain(Format::Second, [LONG_BYTES; 2]);
    let (taker, real) = (Taker::behind(&rosters), offer(&rosters, 0).unwrap());
    let edited = [4, LONG_BYTES / 2, LONG_BYTES * 3 / 2].map(|at| {
        let mut edited = real.clone();
        edited[at] ^= 1;
        edited
    });
    let too_long = [SHORT_OFFER_BYTES as u32 + 1, u32::MAX].map(|it| it.to_le_bytes().to_vec());
    for bytes in edited.into_iter().chain(too_long).chain(offer(&rosters, 1)) {
        assert_eq!(taker.take_stalling(&bytes).await.kind(), io::ErrorKind::Other);
    }
    assert_eq!(taker.take_stalling(&real[..real.len() - 1]).await.kind(), io::ErrorKind::TimedOut);
    assert_eq!((taker.held_bytes(), taker.rosters().latest().version), (0, 0));
}
