# Cipher and keys

## The problem

A match tick seals or opens about 200 datagrams, within a budget of 1,000 us for everything. And no
(key, nonce) pair may ever repeat, although three replicas serve one session, any node issues tokens,
and processes restart without state.

## The cipher library

Nanoseconds to seal one datagram in place with AES-128-GCM, from a throwaway program on one core of an AMD
EPYC (Zen 5) VM with other load; the best of 30 rounds.

| Option | 64 B | 700 B | 1,200 B |
| --- | --- | --- | --- |
| OpenSSL 3.0 EVP, setting the key for each datagram | 1,518 | 1,848 | 1,740 |
| EVP, one context per key, tag through `EVP_CIPHER_CTX_ctrl` | 481 | 813 | 986 |
| EVP, one context per key, tag through `OSSL_PARAM` (f343e51) | 462 | 797 | 805 |
| OpenSSL's provider functions, called directly | 265 | 580 | 757 |
| libgcrypt 1.10 | 142 | 328 | 408 |
| intel-ipsec-mb 1.3 (4e29bed) | 46 | 97 | 144 |

The first guess was that reusing the context would remove the overhead. It removed two thirds. What
remains is about 400 ns per call whatever the size, and half of that is the EVP layer. Calling the
provider directly saves that half, but depends on OpenSSL's internal structure for a gain of 40 us per
tick.

intel-ipsec-mb is one call per datagram and selects its VAES code at run time. `transport_bench` confirms
it on the real class, at 700 bytes: 774 ns with OpenSSL, 121 ns with intel-ipsec-mb. Extrapolated to 200
datagrams, that is 130 us per match tick. With four threads each call takes about 50 ns longer; the likely
cause is the library's global error variable, which was not checked.

It exists only for x86-64, so both implementations stay, behind one small class, and the build selects
one. libgcrypt would have been one portable implementation, but it is three times slower, LGPL, and one
more dependency for clients. A test pins the bytes of 1,201 packet sizes for both, and a packaging test
plays an OpenSSL client against an intel-ipsec-mb server.

## Keys instead of nonce management

Every sender has a key of its own, derived from identifiers that are never reused, and counts from its own
state in memory. Deriving a key and its schedule costs 3 to 4 us, once per token, session or peer.

- **Tokens.** Random nonces under the cluster key would need 192 bits, which GCM does not offer. A key
  per token, from a random 128-bit id, has the same effect.
- **Peers.** A handshake would add a round trip to the first message of a takeover. Keys that are bound to
  both worker ids need none. The price is that there is no forward secrecy.

Three faults were found on paper while designing the peer link, and each has a test:

1. If the state of an idle peer expires, its counter restarts under the same key. One counter for all peers
   would fix that, but leaves gaps that overrun the replay window. A new peer's counter therefore starts at
   the link's total of sealed datagrams, which no earlier counter can exceed.
2. If the receiver's state expires, recorded datagrams can be replayed. The highest sequence number
   outlives the rest of the state.
3. "That worker is gone" can be obtained from any live worker by redirecting a datagram to it. The reply
   carries the replier's authenticated address, and counts only if that is the addressee's.

## Parity

Shards are equal, so that the kernel can segment a snapshot in one call. The Reed-Solomon matrix is a
Cauchy matrix whose rows do not depend on the number of parity shards, so the sender can choose that number
freely and the header need not carry it. Each parity shard is written straight into its datagram: 0.23 us
for four shards of 1,100 bytes.

## Fuzzing

Ten minutes each on one core, with ASan and UBSan and without a corpus. None found a fault.

| Target | Runs | Checks besides memory safety |
| --- | --- | --- |
| `connect_token_fuzzer` | 4,428,514 | Only the issued token opens. |
| `keyring_fuzzer` | 12,374,715 | A parsed keyring survives formatting. |
| `fragments_fuzzer` | 607,489 | A payload completes at most once, with the right bytes. |
| `peer_link_fuzzer` | 558,069 | No forged or replayed delivery; other peers are undisturbed. |
| `schema_file_fuzzer` | 4,855,896 | A parsed schema encodes again. |
