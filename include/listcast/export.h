#pragma once

// Marks the symbols that liblistcast exports.
#define LISTCAST_EXPORT __attribute__((visibility("default")))
