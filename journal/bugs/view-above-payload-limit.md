# A view above 1.5 MB ends its session (open)

`ViewAboveThePayloadLimitEndsTheSession` shows it. No fix was tried.

A snapshot is one payload. With 32,768 objects, 64 columns of 32 bits make 8.4 MB, and 64 columns of 4,096 bytes make 8.6 GB. The first would need about 11,500 shards on
the smallest path. That takes a wider index in the shard header, and a `Reassembler` whose bit set follows the layout, because each snapshot clears it. A shard's
16-bit packet offset then limits a payload to a few tens of MB. So a higher limit would cover worlds of scalar fields, but not all that the other limits allow.
Those need a view that arrives in parts.

The reason's description named an older limit of 1,024 datagrams, and now names this one.
