# What we assume of libraries and of the file system

A reader who had not written the code listed what it takes for granted, and checked each point. Sources are those of the
versions in `Cargo.lock`. "Docs" means documented behaviour that was not checked against source. Each fix has a test.

## Malachite 0.8.2, and our rounds around it

| assumption | checked in | result |
|---|---|---|
| Under a lock, it prevotes another value only for prevotes from the lock's round or later | `state_machine.rs`: `prevote`, `prevote_previous` | Holds |
| It precommits only a proposal with prevotes from this round, and locks then | `precommit`; `mux.rs` | Holds |
| Replaying a lock's round into a fresh driver restores the lock | `precommit`, `round_skip` | Holds, whoever leads |
| It takes a certificate's signatures and size on trust | `store_and_multiplex_polka_certificate` | True, so `is_genuine` checks both first |
| `process` does not fail, and its assertions do not fire | `driver.rs`, `mux.rs` | Holds: one height, no single votes, and prevotes only from earlier rounds |
| Wishes and locks are on disk before a vote leaves | `proto/src/node/notary.rs` | Holds |
| A restarted or wiped notary does not vote twice | `waking.rs` | Holds. A wiped one can forget a lock, and so counts towards `f+s` |
| Unsigned wishes, relays and the choice of leader cannot fork a seal | `notary/rounds.rs`, `voting.rs` | Holds: they choose only when to vote, and every quorum is verified |
| **A certificate comes from the committee whose turn it is** | `Certificate::verify` | **Fixed.** It was checked against whichever version the header named |

The last one broke the threat model. A fleet that was founded with 7 nodes and has 100 may have five liars, and those can be a
quorum of version 0. They could seal any table at any height, and notaries, nodes and askers all took it.
[seal.md](../../docs/trust.md#limits-of-the-seal) has the rule now, and what it leaves open.

## rustls 0.23 and tokio

| assumption | checked in | result |
|---|---|---|
| A client must present a key | `verify.rs`: `client_auth_mandatory` is true by default | Holds, and `accept` fails without one |
| Both ends prove the key that they present | `net/src/tls.rs`: `verify_tls13_signature` | Holds |
| No downgrade, resumption or early data | both configurations: TLS 1.3 only, no tickets, no session store | Holds |
| A handshake signature cannot pass for a statement | RFC 8446 4.4.3: it starts with 64 spaces | Holds |
| ALPN keeps clusters apart | docs | Only if the peer offers a protocol, as ours do. The key decides who is let in |
| **A revoked or rotated key loses its open connections** | tokio `watch.rs`: `wait_for` is `cooperative` | **Fixed.** It was polled last, and a peer that always had data left it no budget |

## Signatures: AWS-LC 1.20 and ed25519-zebra 5.0

Checks have since moved to [curve25519-dalek alone](../decisions/unpacked-keys.md), and are tested against ed25519-zebra.

| assumption | checked in | result |
|---|---|---|
| Whatever AWS-LC accepts, ZIP 215 does | `ed25519_verify_internal`: `S` in range, and `R` equal to the computed encoding | Holds. The rest falls back to a batch of one, so both accept the same set |
| A batch is cofactored, and refuses `S` out of range | zebra `batch.rs` | Holds. A test compares both ways on all 196 small-order pairs, and on `S` plus the order |
| A signer cannot foresee a batch's weights | `keys.rs` | Holds: they come from a hash of the whole batch |
| Nothing treats a signature as unique | every use of `.signature`; `evidence/pairs.rs` | Holds. Conflicts compare bodies, and quorums count signers |
| **Only its holder can sign for a roster key** | ZIP 215 | **Fixed.** A key of small order, such as all zeros, was admitted, and anyone can sign for it |
| **A key that was rotated out can add nothing to a log** | `copies/recovery.rs` | **Fixed** once a head under the new key is sealed. A witness with the old key could hand a starting node a forged tail |

## vrf-rfc9381 0.0.7

It has one author, and its README says that it is unaudited. The version is pinned, and we read all that we use of it:
`ec/edwards25519.rs` and `ec/util.rs`, about 500 lines over curve25519-dalek.

| assumption | checked in | result |
|---|---|---|
| A key gives one output for an input, even if a liar made the key | `from_bytes` refuses small order; `proof_to_hash` clears the cofactor; the challenge covers the key | Holds |
| A proof has one encoding | `decode_pi` reduces `s`, which RFC 9381 refuses | False, and not relied on. The lot is a hash of the output |
| No proof or key causes a panic | `decode_pi` checks the length before it slices; hashing to the curve ends in an error | Holds. A test cuts and changes a proof at every byte |
| One key can serve for lots and for signatures | `generate_nonce` is Ed25519's nonce for a message of 32 bytes, and a shared nonce would give the key away | Holds only because a node signs nothing so short: statements add to the cluster's hash, and TLS starts with 64 spaces. Keep it so |
| It does not weaken our signatures | it turns on dalek's `legacy_compatibility`, which only exports `Scalar::from_bits` | Holds |
| **A liar cannot make a key to suit the input** | `seal/src/vrf.rs` | **Fixed.** The input was the roster, which a node that joins or rotates can foresee. About 8,000 keys would find three lying successors. Now it is the root's signature of that roster |

It brings in `ff` and `group`, which are traits that we do not call. Nothing else has been added to the lock file.

## zstd 0.13 and postcard 1.2

| assumption | checked in | result |
|---|---|---|
| A frame cannot unpack beyond the stated length | `log/src/page.rs`: one call into a buffer of that size | Holds |
| Compressed bytes need not be the same twice | the same | Holds: hashes cover content |
| A value has one encoding | `try_take_varint_u64` takes padded numbers | False, and not relied on. Signatures cover a fresh encoding, and inner pages must encode back to their bytes |
| A stated length cannot exhaust memory | `SeqAccess::size_hint`; serde's docs | Holds |
| Nesting cannot overflow the stack | postcard has no limit on depth | Holds only because no decoded type contains itself. Keep it so |

## File system

| assumption | checked in | result |
|---|---|---|
| `sync_data` saves content and size, and a name needs a sync of its folder | docs; `folder.rs` | Holds for files |
| **The same for new folders** | `make_durably` | **Fixed.** Of several folders made at once, only the last one's parent was synced |
| A rename replaces atomically | docs; `Folder::save` syncs before and after | Holds |
| A torn write leaves each sector old or new | `MemoryDisk` | Assumed of the disk. Journals and slots share sectors with synced data |
| After a failed sync, only writing again helps | `Journal::replay`, `Segment::extend` | Holds, with two gaps below |
| Unwritten slots read as zero, and filling one can find the disk full | docs; `segment.rs` | Holds |
| A lock on a folder ends with its process | docs of `File::try_lock` | Holds on local disks. NFS is untested |

Three narrow gaps are left. A process killed between a failed sync and its clean-up may take the cached block for stored. A
failed sync while dropping a tail may let that tail return after a power loss. Either is at worst one bad copy of four. And
a folder that is made for a new key file is not synced in its parent.
