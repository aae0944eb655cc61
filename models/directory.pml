/*
 * One directory register on three replicas: CASPaxos with recovery, the restart marker, the counter
 * ceiling, the purge floor and one-round reads. docs/directory.md states the rules, and models/check
 * runs this model as it is and with each rule removed.
 *
 * Abstractions:
 * - A request stays deliverable forever and any answer can be lost, which covers delay, loss and
 *   duplication. Steps that only raise a promise are omitted, because they only block other steps.
 * - A round remembers its first counted vote. A second one that the fence allows is a quorum.
 * - Boot ids are reduced to their effect: once a replica has donated to a restarted peer, its later
 *   votes do not count beside that peer's earlier ones.
 * - A value is a set of the ballots that it descends from, and a bit that says if it has members.
 * - An accept that prepares the next ballot is accept(b) followed by promise(b + 1).
 * - Any replica may learn any proposed value at any time, which covers commits and catch-up.
 * - The restart marker never matches an old disk. restart_marker.pml shows why.
 */

#define BALLOT_COUNT 3
#ifndef RESTART_COUNT
#define RESTART_COUNT 2
#endif

/* Rounds are indexed by ballot. The sweep and the read follow the ballots. */
#define SWEEP (BALLOT_COUNT + 1)
#define READ (BALLOT_COUNT + 2)
#define HAS_MEMBERS 1
#define BIT(item) (1 << (item))
#define MAX(left, right) ((left) > (right) -> (left) : (right))

#define PREPARING 0
#define ACCEPTING 1
#define COMMITTED 2

/* A register is a rank: 2b for a value accepted at ballot b, and 2f + 1 for the purge floor f. The
 * floor thus acts as an empty value that outranks every ballot up to f. */
#define FLOOR_RANK (2 * floor_counter + 1)

typedef Replica {
  byte promised;
  byte rank;
  /* The replica has voted for no accept above this ballot. */
  byte vote_counter;
  bit has_floor;
  bit is_recovered = 1;
  /* The durable copy of is_recovered, and whether the restart marker matches the disk. */
  bit is_stored_as_recovered = 1;
  bit has_marker = 1;
  bit is_damaged;
  byte donor_mask;
}

typedef Round {
  byte phase;
  byte voter_mask;
  byte reported_rank;
  byte reported_vote_counter;
  bit has_voter_restarted;
  byte fenced_mask;
  byte value;
}

Replica replicas[3];
Round rounds[READ + 1];
byte floor_counter;
byte restart_count;
/* The latest commit when the read began. */
byte read_start;
/* The ballots that a prepare has found uncommitted, so that it gives their events a new time. */
byte redated_mask;
hidden byte item;
hidden byte later;

#define SELF replicas[self]
#define VALUE_AT(at) ((at) % 2 == 1 -> rounds[SWEEP].value : rounds[(at) / 2].value)
#define IS_COUNTABLE(round) (!((rounds[round].voter_mask | rounds[round].fenced_mask) & BIT(self)))

inline set_vote_counter() {
#ifdef WITH_REDATING
  SELF.vote_counter = SELF.rank / 2
#else
  skip
#endif
}

inline clear_votes(round) {
  rounds[round].reported_vote_counter = 0;
  rounds[round].voter_mask = 0;
  rounds[round].reported_rank = 0;
  rounds[round].has_voter_restarted = 0;
  rounds[round].fenced_mask = 0
}

inline record_first_vote(round, voter_rank) {
  clear_votes(round);
  rounds[round].voter_mask = BIT(self);
  rounds[round].reported_rank = voter_rank
}

/* Each commit descends from all earlier ones, so no change is lost and no ended call returns. */
inline check_commits() {
  for (item : 1 .. BALLOT_COUNT) {
    assert(rounds[item].phase != COMMITTED || !(redated_mask & BIT(item)));
    for (later : item + 1 .. BALLOT_COUNT) {
      assert(rounds[item].phase != COMMITTED || rounds[later].phase != COMMITTED ||
             rounds[later].value & BIT(item))
    }
  }
}

inline promise(ballot) {
  SELF.is_recovered && rounds[ballot].phase == PREPARING && SELF.promised <= 2 * ballot;
  SELF.promised = 2 * ballot;
  if
  :: record_first_vote(ballot, SELF.rank);
    rounds[ballot].reported_vote_counter = SELF.vote_counter
  :: rounds[ballot].voter_mask && IS_COUNTABLE(ballot) ->
#ifdef WITH_REDATING
    for (item : MAX(SELF.vote_counter, rounds[ballot].reported_vote_counter) + 1 .. ballot - 1) {
      redated_mask = redated_mask | BIT(item)
    };
    check_commits();
#endif
    rounds[ballot].value = VALUE_AT(MAX(SELF.rank, rounds[ballot].reported_rank)) | BIT(ballot);
    if
#ifdef WITH_PURGE
    :: rounds[ballot].value = rounds[ballot].value ^ HAS_MEMBERS /* A first join or last leave */
#endif
    :: skip                                                      /* Any other operation */
    fi;
    rounds[ballot].phase = ACCEPTING;
    clear_votes(ballot)
  fi
}

inline accept(ballot) {
  SELF.is_recovered && rounds[ballot].phase != PREPARING && SELF.promised <= 2 * ballot;
  SELF.promised = 2 * ballot;
  SELF.rank = 2 * ballot;
  set_vote_counter();
  if
  :: skip
  :: rounds[ballot].phase == ACCEPTING -> record_first_vote(ballot, 0)
  :: rounds[ballot].phase == ACCEPTING && rounds[ballot].voter_mask && IS_COUNTABLE(ballot) ->
    rounds[ballot].phase = COMMITTED;
    clear_votes(ballot);
    check_commits()
  fi
}

/* A replica adopts a commit, or a value that a peer has accepted, whatever it has promised and even
 * while it recovers. That is no vote. */
inline learn(ballot) {
  rounds[ballot].phase != PREPARING && SELF.rank < 2 * ballot;
  SELF.rank = 2 * ballot;
  SELF.promised = MAX(SELF.promised, SELF.rank)
}

#ifdef SWEEP_IGNORES_LIVE_CALLS
#define IS_CLEAN_BELOW_FLOOR true
#else
#define IS_CLEAN_BELOW_FLOOR (!(VALUE_AT(SELF.rank) & HAS_MEMBERS))
#endif
#ifdef SWEEP_TRUSTS_UNCOMMITTED_VALUES
#define IS_CLEAN_ABOVE_FLOOR true
#else
#define IS_CLEAN_ABOVE_FLOOR (rounds[SELF.rank / 2].phase == COMMITTED)
#endif

inline vote_on_sweep() {
  SELF.is_recovered && rounds[SWEEP].phase == PREPARING &&
      (SELF.rank < FLOOR_RANK -> IS_CLEAN_BELOW_FLOOR : IS_CLEAN_ABOVE_FLOOR);
#ifndef SWEEP_PROMISES_NOTHING
  SELF.promised = MAX(SELF.promised, FLOOR_RANK);
#endif
  if
  :: record_first_vote(SWEEP, SELF.rank)
  :: rounds[SWEEP].voter_mask && IS_COUNTABLE(SWEEP) ->
    /* The empty value inherits a history only if that history ends in a tombstone. */
    item = MAX(SELF.rank, rounds[SWEEP].reported_rank);
    rounds[SWEEP].value = (item > FLOOR_RANK || VALUE_AT(item) & HAS_MEMBERS -> 0 : VALUE_AT(item));
    rounds[SWEEP].phase = COMMITTED;
    clear_votes(SWEEP)
  fi
}

inline raise_floor() {
  rounds[SWEEP].phase == COMMITTED && !SELF.has_floor;
  SELF.has_floor = 1;
  SELF.promised = MAX(SELF.promised, FLOOR_RANK);
#ifdef PURGE_KEEPS_NO_FLOOR
  SELF.rank = (SELF.rank < FLOOR_RANK -> 0 : SELF.rank)
#else
  SELF.rank = MAX(SELF.rank, FLOOR_RANK)
#endif
}

/* A read answers from a commit that no vote outranks. That commit must be the latest. */
inline vote_on_read() {
  SELF.is_recovered && IS_COUNTABLE(READ);
  if
  :: !rounds[READ].voter_mask ->
    for (item : 1 .. BALLOT_COUNT) {
      read_start = (rounds[item].phase == COMMITTED -> item : read_start)
    };
    record_first_vote(READ, SELF.rank)
#ifdef READ_NEEDS_ONE_VOTE
    ; assert(SELF.rank >= 2 * read_start)
#endif
  :: else ->
    assert(MAX(SELF.rank, rounds[READ].reported_rank) >= 2 * read_start);
    read_start = 0;
    clear_votes(READ)
  fi
}

inline damage_disk() {
  SELF.is_damaged = 1;
  SELF.is_stored_as_recovered = 1;
  SELF.has_floor = 0;
  if
  :: SELF.rank = 0
  :: rounds[1].phase != PREPARING -> SELF.rank = 2
  :: rounds[2].phase != PREPARING -> SELF.rank = 4
  fi;
  SELF.promised = SELF.rank
}

inline restart() {
  /* By symmetry, the first restart is replica 0's and the second is replica 0's or 1's. */
  restart_count < RESTART_COUNT && self <= restart_count;
  restart_count++;
  if
  :: skip                /* The process restarts. */
  :: SELF.has_marker = 0 /* The machine reboots. */
  :: !replicas[(self + 1) % 3].is_damaged && !replicas[(self + 2) % 3].is_damaged ->
    damage_disk();
#ifndef MARKER_MATCHES_OLD_DISK
    SELF.has_marker = 0
#endif
  fi;
#ifdef RESTART_FORGETS_PROMISES
  SELF.promised = SELF.rank;
#endif
  set_vote_counter();
  SELF.is_recovered = SELF.has_marker && SELF.is_stored_as_recovered;
  for (item : 0 .. 2) { replicas[item].donor_mask = 0 };
  for (item : 1 .. READ) {
    if
    :: rounds[item].voter_mask == BIT(self) -> rounds[item].has_voter_restarted = 1
    :: else
    fi
  }
}

/* The first write after a start clears the stored flag, and then renews the marker. */
inline write_first_batch() {
  !SELF.has_marker;
#ifndef FIRST_BATCH_KEEPS_FLAG
  SELF.is_stored_as_recovered = 0;
#endif
  SELF.has_marker = 1
}

inline copy_from(donor) {
  !SELF.is_recovered && SELF.has_marker && !(SELF.donor_mask & BIT(donor));
#ifndef COPY_OMITS_PROMISES
  SELF.promised = MAX(SELF.promised, replicas[donor].promised);
#endif
#ifdef COPY_OMITS_FLOOR
  SELF.rank = (replicas[donor].rank % 2 == 1 -> SELF.rank : MAX(SELF.rank, replicas[donor].rank));
#else
  SELF.rank = MAX(SELF.rank, replicas[donor].rank);
  SELF.has_floor = SELF.has_floor || replicas[donor].has_floor;
#endif
  SELF.promised = MAX(SELF.promised, SELF.rank);
#ifndef NO_FENCE
  for (item : 1 .. READ) {
    if
    :: rounds[item].voter_mask == BIT(self) && rounds[item].has_voter_restarted ->
      rounds[item].fenced_mask = rounds[item].fenced_mask | BIT(donor)
    :: else
    fi
  };
#endif
  SELF.donor_mask = SELF.donor_mask | BIT(donor);
  if
  :: (SELF.donor_mask | BIT(self)) == 7 ->
#ifndef RECOVERY_KEEPS_VOTE_COUNTER
    set_vote_counter();
#endif
    SELF.is_recovered = 1;
    SELF.is_stored_as_recovered = 1;
    SELF.is_damaged = 0;
    SELF.donor_mask = 0
  :: else
  fi
}

proctype run_replica(byte self) {
end:
  do
  :: atomic { promise(1) }
  :: atomic { promise(2) }
  :: atomic { promise(3) }
  :: atomic { accept(1) }
  :: atomic { accept(2) }
  :: atomic { accept(3) }
  :: atomic { learn(1) }
  :: atomic { learn(2) }
  :: atomic { learn(3) }
#ifdef WITH_PURGE
  :: atomic { vote_on_sweep() }
  :: atomic { raise_floor() }
#endif
#ifdef WITH_READ
  :: atomic { vote_on_read() }
#endif
  :: atomic { restart() }
  :: atomic { write_first_batch() }
  :: atomic { copy_from((self + 1) % 3) }
  :: atomic { copy_from((self + 2) % 3) }
  od
}

init {
  atomic {
#if defined(FLOOR_COUNTER)
    floor_counter = FLOOR_COUNTER;
#elif defined(WITH_PURGE)
    select (floor_counter : 1 .. BALLOT_COUNT - 1);
#endif
    run run_replica(0);
    run run_replica(1);
    run run_replica(2)
  }
}
