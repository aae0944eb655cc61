/*
 * Changing a shard's replicas. One register moves from the nodes of OLD_MASK to those of NEW_MASK,
 * while each node adopts the new cluster file at its own time, or never. The default replaces one
 * of three, as adding or removing a node does. directory.pml covers restarts and damaged disks, and
 * describes the abstractions.
 */

#ifndef OLD_MASK
#define OLD_MASK 7
#define NEW_MASK 11
#define BALLOT_COUNT 3
#else
#define BALLOT_COUNT 2
#endif
#define NODE_COUNT 5
#define BIT(item) (1 << (item))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define COUNT(mask) \
  (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1) + ((mask) >> 4 & 1))
#define IS_MAJORITY(mask, all) (2 * COUNT(mask) > COUNT(all))

#define PREPARING 0
#define ACCEPTING 1
#define COMMITTED 2

typedef Replica {
  byte promised;
  byte accepted;
  bit has_new_placement;
  bit is_recovered;
  byte donor_mask;
  byte recovered_donor_mask;
}

typedef Round {
  /* The placement of the round's proposer. */
  bit has_new_placement;
  byte phase;
  byte voter_mask;
  byte reported_ballot;
  byte value;
}

Replica replicas[NODE_COUNT];
Round rounds[BALLOT_COUNT + 1];
hidden byte item;
hidden byte later;

#define SELF replicas[self]
#define GET_MASK(holder) (holder.has_new_placement -> NEW_MASK : OLD_MASK)
#ifdef VOTE_IGNORES_PLACEMENT
#define HEARS(ballot) true
#else
#define HEARS(ballot) (SELF.has_new_placement == rounds[ballot].has_new_placement)
#endif
#define CAN_VOTE(ballot) (SELF.is_recovered && HEARS(ballot) && SELF.promised <= ballot)
#define HAS_QUORUM(ballot) IS_MAJORITY(rounds[ballot].voter_mask, GET_MASK(rounds[ballot]))

inline promise(ballot) {
  CAN_VOTE(ballot) && rounds[ballot].phase == PREPARING;
  SELF.promised = ballot;
  rounds[ballot].voter_mask = rounds[ballot].voter_mask | BIT(self);
  rounds[ballot].reported_ballot = MAX(SELF.accepted, rounds[ballot].reported_ballot);
  if
  :: HAS_QUORUM(ballot) ->
    rounds[ballot].value = rounds[rounds[ballot].reported_ballot].value | BIT(ballot);
    rounds[ballot].phase = ACCEPTING;
    rounds[ballot].voter_mask = 0
  :: else
  fi
}

inline accept(ballot) {
  CAN_VOTE(ballot) && rounds[ballot].phase != PREPARING;
  SELF.promised = ballot;
  SELF.accepted = ballot;
  rounds[ballot].voter_mask = rounds[ballot].voter_mask | BIT(self);
  if
  :: HAS_QUORUM(ballot) ->
    rounds[ballot].phase = COMMITTED;
    rounds[ballot].voter_mask = 0;
    for (item : 1 .. BALLOT_COUNT) {
      for (later : item + 1 .. BALLOT_COUNT) {
        assert(rounds[item].phase != COMMITTED || rounds[later].phase != COMMITTED ||
               rounds[later].value & BIT(item))
      }
    }
  :: else
  fi
}

#ifdef SMALLER_SHARD_SKIPS_RECOVERY
#define KEEPS_RECOVERY true
#else
#define KEEPS_RECOVERY (COUNT(NEW_MASK) >= COUNT(OLD_MASK))
#endif

inline adopt_placement() {
  !SELF.has_new_placement;
  SELF.has_new_placement = 1;
  SELF.is_recovered = SELF.is_recovered && (NEW_MASK & BIT(self)) && KEEPS_RECOVERY
}

#define IS_RECOVERING (SELF.has_new_placement && (NEW_MASK & BIT(self)) && !SELF.is_recovered)
#ifdef COPY_IGNORES_PLACEMENT
#define SERVES_COPY(donor) true
#else
#define SERVES_COPY(donor) replicas[donor].has_new_placement
#endif

inline copy_from(donor) {
  IS_RECOVERING && donor != self && (NEW_MASK & BIT(donor)) && SERVES_COPY(donor);
  SELF.promised = MAX(SELF.promised, replicas[donor].promised);
  SELF.accepted = MAX(SELF.accepted, replicas[donor].accepted);
  SELF.donor_mask = SELF.donor_mask | BIT(donor);
  SELF.recovered_donor_mask = SELF.recovered_donor_mask | replicas[donor].is_recovered << donor
}

inline finish_recovery() {
#ifdef RECOVERY_NEEDS_ONE_DONOR
  IS_RECOVERING && SELF.donor_mask != 0;
#else
  IS_RECOVERING && ((SELF.donor_mask | BIT(self)) == NEW_MASK ||
                    IS_MAJORITY(SELF.recovered_donor_mask, NEW_MASK));
#endif
  SELF.is_recovered = 1;
  SELF.donor_mask = 0;
  SELF.recovered_donor_mask = 0
}

proctype run_replica(byte self) {
end:
  do
  :: atomic { promise(1) }
  :: atomic { promise(2) }
  :: atomic { accept(1) }
  :: atomic { accept(2) }
#if BALLOT_COUNT == 3
  :: atomic { promise(3) }
  :: atomic { accept(3) }
#endif
  :: atomic { adopt_placement() }
  :: atomic { copy_from(0) }
  :: atomic { copy_from(1) }
  :: atomic { copy_from(2) }
  :: atomic { copy_from(3) }
  :: atomic { copy_from(4) }
  :: atomic { finish_recovery() }
  od
}

init {
  byte index;
  atomic {
    for (index : 1 .. BALLOT_COUNT) {
      if
      :: rounds[index].has_new_placement = 1
      :: skip
      fi
    };
    for (index : 0 .. NODE_COUNT - 1) {
      replicas[index].is_recovered = OLD_MASK >> index & 1;
      if
      :: (OLD_MASK | NEW_MASK) & BIT(index) -> run run_replica(index)
      :: else
      fi
    }
  }
}
