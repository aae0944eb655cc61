/*
 * When a replica may skip recovery. directory.pml assumes that the restart marker never matches an
 * old disk. This model derives that from the steps of a transaction (fsync, marker, vote), with a
 * crash, a reboot, a backup or a restore of every file between any two of them. It asserts that:
 * - a replica that votes has every transaction that it voted on before;
 * - a plain process restart needs no recovery.
 *
 * WITH_MEMORY_RESTORE also restores the marker, as the image of a whole machine does. The first
 * assertion then holds only beside a peer that has seen the replica's latest durable position.
 *
 * A transaction's id is its bit in `transactions`. Recovery is one step; directory.pml expands it.
 */

#define TRANSACTION_COUNT 5
#define BIT(item) (1 << (item))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define NO_MARKER 255

typedef Disk {
  byte transaction_id;
  byte previous_id;
  byte transactions;
  byte position;
  bit is_stored_as_recovered = 1;
}

Disk disk;
Disk backup;
byte marker;
byte backup_marker;

/* The process. */
bit is_recovered = 1;
bit has_skipped_recovery = 1;
byte start_position;
byte position;
/* The transaction in progress, or 0, and its completed steps. */
byte pending_id;
bit is_synced, is_marked, awaits_vote;
/* Whether it has the peer's answer to a challenge, without which their votes form no quorum. */
bit knows_peer;

/* The highest durable position that the peer has seen. */
byte seen_position;

/* History, for the assertions. */
byte last_id;
byte voted_transactions;
byte seen_transactions;
bit is_provable = 1;

inline copy_disk(destination, source) {
  destination.transaction_id = source.transaction_id;
  destination.previous_id = source.previous_id;
  destination.transactions = source.transactions;
  destination.position = source.position;
  destination.is_stored_as_recovered = source.is_stored_as_recovered
}

inline end_transaction() {
  pending_id = 0;
  is_synced = 0;
  is_marked = 0;
  awaits_vote = 0
}

/* A crash between the fsync and the marker leaves the disk one transaction ahead. */
#define MATCHES_MARKER (marker == disk.transaction_id || (marker != NO_MARKER && marker == disk.previous_id))

inline start_process() {
  end_transaction();
  assert(!is_provable || MATCHES_MARKER);
  marker = (MATCHES_MARKER -> marker : NO_MARKER);
  is_recovered = (marker != NO_MARKER && disk.is_stored_as_recovered);
  has_skipped_recovery = is_recovered;
  start_position = disk.position;
  position = disk.position;
  knows_peer = 0
}

inline sync_transaction() {
  pending_id && !is_synced;
  is_synced = 1;
  disk.previous_id = marker;
  disk.transaction_id = pending_id;
  disk.transactions = disk.transactions | BIT(pending_id);
  disk.is_stored_as_recovered = is_recovered;
  /* Only a change of a register advances the position, and that needs a peer. */
  awaits_vote = knows_peer;
  position = position + knows_peer;
  disk.position = position
}

inline write_marker() {
#ifdef MARKER_PRECEDES_FSYNC
  pending_id && !is_marked;
#else
  is_synced && !is_marked;
#endif
  is_marked = 1;
  marker = pending_id;
  is_provable = 1
}

inline send_vote() {
#ifdef VOTE_PRECEDES_MARKER
  is_recovered && awaits_vote;
#else
  is_recovered && awaits_vote && is_marked;
#endif
  awaits_vote = 0;
#ifdef WITH_MEMORY_RESTORE
  assert((seen_transactions & ~disk.transactions) == 0);
#else
  assert((voted_transactions & ~disk.transactions) == 0);
#endif
  voted_transactions = voted_transactions | BIT(pending_id);
  if
  :: seen_position = MAX(seen_position, disk.position);
    seen_transactions = seen_transactions | BIT(pending_id)
  :: skip /* The vote goes to the third replica. */
  fi
}

inline handle_challenge_answer() {
  !knows_peer;
  knows_peer = 1;
#ifndef REPLICA_IGNORES_SEEN_POSITION
  is_recovered = is_recovered && !(has_skipped_recovery && seen_position > start_position);
#endif
  position = MAX(position, seen_position)
}

inline recover_from_peers() {
  !is_recovered && knows_peer && !pending_id && last_id < TRANSACTION_COUNT;
  is_recovered = 1;
  disk.transactions = disk.transactions | voted_transactions;
  last_id++;
  pending_id = last_id;
  sync_transaction()
}

inline restore_backup() {
  copy_disk(disk, backup);
#if defined(MARKER_IS_A_FILE) || defined(WITH_MEMORY_RESTORE)
  marker = backup_marker;
#endif
  is_provable = 0;
  start_process()
}

active proctype run_replica() {
  do
  :: atomic { !pending_id && last_id < TRANSACTION_COUNT -> last_id++; pending_id = last_id }
  :: atomic { sync_transaction() }
  :: atomic { write_marker() }
  :: atomic { send_vote() }
  :: atomic { is_synced && is_marked -> end_transaction() }
  :: atomic { handle_challenge_answer() }
  :: atomic { recover_from_peers() }
  :: atomic { start_process() }
  :: atomic { marker = NO_MARKER; is_provable = 0; start_process() } /* The machine reboots. */
  :: atomic { copy_disk(backup, disk); backup_marker = marker }
  :: atomic { restore_backup() }
  od
}
