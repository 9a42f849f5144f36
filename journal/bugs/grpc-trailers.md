# Answers of a healthy etcd were discarded on https endpoints

**Found by** an independent, model-run test of the runtime.

**Symptom.** Under concurrent listings, about 5% of the requests failed with "no gRPC status", and the message blamed a
correct setting. The node repeated them.

**Cause.** By a model's reading of libcurl 7.88, it ends a stream without its trailers while another stream of the
connection is paused. The client required the trailer `grpc-status`.

**Fix.** A reply without that trailer counts if its body is exactly one complete message. etcd sends the message of a
unary call only after the call has succeeded. Any other body still gives the error.

**Cost.** None.

**Test.** `EtcdGrpcTest.UnexpectedReplyIsAnErrorAndNeverAMissingKey`. It used to require the error for a complete
message, and now requires it for four other bodies.
