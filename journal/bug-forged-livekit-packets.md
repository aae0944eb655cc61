# Forged transcriptions, and named hidden senders (V45)

An independent tester compared the gateway with LiveKit's server. Any member could send a transcription or a speaker update about another, because the gateway passed on every kind of packet. A hidden member's packets named it,
and `rtc-node` 0.13.20 dropped them for naming an unknown participant.

The receiver's gateway now delivers a speaker update, and a transcription from anybody but an agent or the backend, as a user packet under `lk.packet`. A check at the sender's gateway would have missed Listcast's own clients,
which can send that topic. Dropping the packet would have confirmed a message that never arrives. The sender's core marks an agent's messages from its token. The roster does not have that claim, so a modified native SDK
could still set the mark; a browser or a LiveKit client cannot.

A hidden sender's packets have no identity, and a sid that is no participant's, so that the client still drops repetitions.

Tests: `OnlyAnAgentTranscribesAndNobodyUpdatesTheSpeakers` and `NamesNoHiddenSender`. Cost: a hidden member gets no answers to its RPCs, and an agent at a gateway of 0.6.0 cannot transcribe for clients of newer ones.
