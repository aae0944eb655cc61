# A relay that lacked CPU time grew by over 100 MB under an audio flood

**Found by** one failure of `test_flooded_relay[audio]` on a busy machine. With three busy loops on the relay's CPU, 5 of 13 runs grew it by 82 to 116 MB, against a limit of 64.

**Cause**, from the stacks of the relay's page faults. A sender's first 64 audio records are not heavy yet, so 256 senders queue 245,000 copies at once. If that round takes 500 ms, they all expire, and each copy got a drop notice with a payload
block of 256 bytes and a queue entry. A session's queue limits bytes of records, of which a notice has 8.

**Wrong guess.** The notices of rate-limited records filled the queues in one long round. Flushing a queue at 512 priority records changed nothing; 10 of those 13 runs had that change.

**Fix.** An expired audio record gets no notice while 64 priority records wait in its session. Its receiver then reports the gap after its timeout. Video keeps all notices, because a paced downlink expires hundreds of packets at once.

Eight runs with the same busy loops grew by 14 to 27 MB, with peaks of up to 43 MB. `NoticesOfExpiredAudioAreBoundedAndThoseOfVideoAreNot` checks the bound.
