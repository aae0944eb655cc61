# The WebRTC benchmark's frames were constant

**Problem.** `listcast-bench` documented variable frames as the default of its WebRTC trials. Every trial without `--variable-frames` sent 5 packets of 1,200 bytes and one of 250 per frame. That includes the
[WebRTC baseline](baseline.md#webrtc-baseline) and all figures that were compared with it. A trace of the gateway's batches showed it. `delivered_pps` had been exactly 1,150 per participant all along.

**Cause.** The flag was bound to a `std::optional<bool>`. With `always_capture_default`, CLI11 runs the flag's callback for its default, and so assigned `false`.

**Fix.** The program asks the option whether it was given. Each result now states `variable_frames`, and the end-to-end test checks it.

**Effect.** Constant frames were the harder case for the gateway, since each remainder ended a batch: 376 against 241 sends per browser and second, and 1,150 against about 1,100 packets. The baseline was
[measured again](gateway-capacity.md#capacity) with the flag only across gateways.
