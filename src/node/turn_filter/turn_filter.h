// What `listcast turn` shares with the module that it preloads into coturn, which can restrict its
// peers only by IP address. The module lets it send datagrams to the listed peers, and to clients.
#pragma once

namespace listcast::node {

// A directory with an empty file "HOST PORT" for each peer. The module adds kLoadedMarkerName.
inline constexpr const char* kPeerDirectoryVariable = "LISTCAST_TURN_PEER_DIRECTORY";
inline constexpr const char* kLoadedMarkerName = "loaded";
// The port from which coturn answers its clients.
inline constexpr const char* kListenPortVariable = "LISTCAST_TURN_LISTEN_PORT";

}  // namespace listcast::node
