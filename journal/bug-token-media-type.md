# A token whose `typ` was not `JWT` was refused as malformed (T31-3, T31-4)

An independent tester found it with `at+jwt` and `application/jwt`. It is also in 0.4.0. cpp-jwt's decoder refuses other values and has no option for that. The header was already
decoded with Abseil and nlohmann-json for `crit`; both parts now are. The test is `TokenTest.AnyMediaTypeIsAccepted`. Such a token needs this release in the client and the directory.

T31-4 was an omission in `docs/discovery.md`: an `https` URL needs a trusted certificate also with `#KEY`. The behavior stays.
An `alg` of `hs256` in lower case is now refused, as RFC 7515 requires.
