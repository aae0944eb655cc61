# U+0000 in an attribute's key replaced another attribute

**Found by** an independent tester: with `role=viewer` and `role\0x=admin` saved, the C and Python SDKs showed `role=admin`.

**Cause.** The C interface passes C strings, and profiles admitted U+0000.

**Fix.** Tokens, profile updates and a call's metadata refuse it, with that cause. Lengths in the C structures would have changed their layout for every program. Stored records open as before.

**Test.** `LiveKitTokenIsRefusedWithItsCause` fails without the fix. **Cost.** Binary metadata has to be encoded.
