#pragma once

#include "listcast/listener.h"

namespace listcast::client {

using ClientListener = Listener;

}  // namespace listcast::client
