/*
 * Recovery of one shard on three replicas after any mix of reboots, empty or damaged disks and
 * copied files: staged copies, the check of a cold start, and the timeline's rotation.
 *
 * It asserts that a majority of recovered replicas has exactly the saved changes, and that intact
 * disks share a timeline id unless one of them has got a file from another timeline.
 * RELEASE_0_5_0 has the rules of that release, which had no check.
 *
 * Abstractions:
 * - A change is saved in one step. directory.pml covers its round.
 * - Each change is a register of its own that keeps its first value, and also overwrites a common
 *   register, in which the highest ballot wins.
 * - The n-th restart of any replica makes n the id of the next rotation. With
 *   WITH_CONCURRENCY a replica learns of restarts at any later time, and two replicas communicate
 *   once each knows the other's latest. Without it, it learns at once, and one replica at a time
 *   recovers.
 * - A recovering replica reaches the others in one order, which begins after itself.
 * - No disk can show that it is an old one of the current timeline, so a single file is restored
 *   only after a rotation, and one intact disk of the current timeline stays beside it.
 */

#ifndef FAULT_COUNT
#define FAULT_COUNT 3
#endif
#ifdef RELEASE_0_5_0
#define COPY_KEEPS_OWN_CONTENT
#define MERGE_IGNORES_LOST_DISKS
#define MERGE_IGNORES_TIMELINES
#endif
#ifndef CHANGE_COUNT
#define CHANGE_COUNT 2
#endif
#define BIT(item) (1 << (item))
#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1))

#define COPYING 0
#define ADDING 1
#define ERASING 2
#ifdef ROTATION_HAS_ONE_PHASE
#define FIRST_PHASE ERASING
#else
#define FIRST_PHASE ADDING
#endif

typedef Disk {
  byte change_mask;
  byte ballot;
  byte latest_change;
  byte id_mask;
  bit is_intact
}

typedef Replica {
  Disk disk;
  bit is_recovered;
  /* The disk is a file from before the latest rotation. */
  bit is_outdated;
  byte boot;
  byte known_boot;
  /* The furthest phase of a rotation that this boot has applied. */
  byte applied_phase;
  byte phase;
  /* The replicas that it has read, or that have confirmed the current phase. */
  byte done_mask;
  byte recovered_mask;
  byte intact_mask;
  byte id_masks[3];
  Disk staged
}

Replica replicas[3];
/* One copy of each replica's file, and a later one of replica 0's. */
Disk files[4];
byte file_count;
/* A bit for each of the two copies that precedes the latest complete rotation. */
byte outdated_file_mask;
byte copied_change_mask;
byte copied_latest_change;
byte saved_mask;
byte latest_change;
byte change_count;
byte boot_count;
hidden byte item;

#define SELF replicas[self]
#define NEXT replicas[(self + 1) % 3]
#define LAST replicas[(self + 2) % 3]
#define ARE_CONNECTED(node) \
  (SELF.known_boot >= replicas[node].boot && replicas[node].known_boot >= SELF.boot)
#define IS_CURRENT(replica) (replica.disk.is_intact && !replica.is_outdated)
#define HAS_OUTDATED_DISK (replicas[0].is_outdated || replicas[1].is_outdated)
#define ARE_ALL_RECOVERED \
  (replicas[0].is_recovered && replicas[1].is_recovered && replicas[2].is_recovered)

inline clear_disk(target) {
  target.change_mask = 0;
  target.ballot = 0;
  target.latest_change = 0;
  target.id_mask = 0;
  target.is_intact = 0
}

inline merge_content(target, source) {
  target.change_mask = target.change_mask | source.change_mask;
  target.latest_change = (source.ballot > target.ballot -> source.latest_change : target.latest_change);
  target.ballot = (source.ballot > target.ballot -> source.ballot : target.ballot)
}

inline copy_disk(target, source) {
  clear_disk(target);
  merge_content(target, source);
  target.id_mask = source.id_mask;
  target.is_intact = source.is_intact
}

inline reset_copy(replica) {
  replica.phase = COPYING;
  replica.done_mask = 0;
  replica.recovered_mask = 0;
  replica.intact_mask = 0;
  replica.id_masks[0] = 0;
  replica.id_masks[1] = 0;
  replica.id_masks[2] = 0;
  clear_disk(replica.staged)
}

inline reboot(replica) {
#ifdef WITH_CONCURRENCY
  replica.boot = boot_count;
#endif
  replica.known_boot = boot_count;
  replica.is_recovered = 0;
  replica.applied_phase = COPYING;
  reset_copy(replica)
}

inline count_fault() {
  boot_count < FAULT_COUNT;
  boot_count++;
#ifndef WITH_CONCURRENCY
  for (item : 0 .. 2) { replicas[item].known_boot = boot_count; reset_copy(replicas[item]) };
#endif
  skip
}

/* With the next replica, so that each of the three majorities occurs. */
inline save_change() {
  change_count < CHANGE_COUNT && SELF.is_recovered && NEXT.is_recovered && ARE_CONNECTED((self + 1) % 3);
  change_count++;
  latest_change = change_count;
  saved_mask = saved_mask | BIT(change_count);
  merge_content(SELF.disk, NEXT.disk);
  SELF.disk.change_mask = SELF.disk.change_mask | BIT(change_count);
  SELF.disk.latest_change = change_count;
  SELF.disk.ballot++;
  merge_content(NEXT.disk, SELF.disk)
}

inline learn_boots() {
  SELF.known_boot != boot_count;
  SELF.known_boot = boot_count;
  reset_copy(SELF)
}

#ifdef WITH_CONCURRENCY
#define MAY_RECOVER true
#else
#define MAY_RECOVER (!(NEXT.phase || NEXT.done_mask || LAST.phase || LAST.done_mask))
#endif

inline read_disk(node) {
  !SELF.is_recovered && SELF.phase == COPYING && node == (self + 1 + COUNT(SELF.done_mask)) % 3 &&
    ARE_CONNECTED(node) && MAY_RECOVER;
  SELF.done_mask = SELF.done_mask | BIT(node);
  SELF.recovered_mask = SELF.recovered_mask | replicas[node].is_recovered << node;
  if
  :: replicas[node].disk.is_intact ->
    SELF.intact_mask = SELF.intact_mask | BIT(node);
    SELF.id_masks[node] = replicas[node].disk.id_mask;
    merge_content(SELF.staged, replicas[node].disk)
  :: else
  fi
}

inline finish_recovery() {
  SELF.staged.id_mask = SELF.id_masks[0] | SELF.id_masks[1] | SELF.id_masks[2];
  if
  :: SELF.applied_phase == ADDING -> SELF.staged.id_mask = SELF.staged.id_mask | SELF.disk.id_mask
  :: SELF.applied_phase == ERASING -> SELF.staged.id_mask = SELF.disk.id_mask
  :: else
  fi;
  SELF.staged.is_intact = 1;
  copy_disk(SELF.disk, SELF.staged);
  SELF.is_recovered = 1;
  SELF.is_outdated = 0;
  SELF.applied_phase = COPYING;
  reset_copy(SELF)
}

inline recover_from_majority() {
  !SELF.is_recovered && SELF.phase == COPYING && COUNT(SELF.recovered_mask) == 2;
#ifdef COPY_KEEPS_OWN_CONTENT
  SELF.staged.change_mask = SELF.staged.change_mask | SELF.disk.change_mask;
#endif
  finish_recovery()
}

#define READ_IDS(node) (node == self -> SELF.disk.id_mask * SELF.disk.is_intact : SELF.id_masks[node])
#define DIFFER(left, right) (READ_IDS(left) && READ_IDS(right) && !(READ_IDS(left) & READ_IDS(right)))
#ifdef MERGE_IGNORES_TIMELINES
#define HAS_ONE_TIMELINE true
#else
/* The next id on its own disk shows that another replica has checked the same boots. */
#define HAS_ONE_TIMELINE \
  ((SELF.disk.id_mask & BIT(SELF.known_boot)) || !(DIFFER(0, 1) || DIFFER(0, 2) || DIFFER(1, 2)))
#endif
#ifdef MERGE_IGNORES_LOST_DISKS
#define HAS_INTACT_MAJORITY true
#else
#define HAS_INTACT_MAJORITY (COUNT(SELF.intact_mask) + SELF.disk.is_intact >= 2)
#endif

inline start_rotation() {
  !SELF.is_recovered && SELF.phase == COPYING && COUNT(SELF.done_mask) == 2 &&
    COUNT(SELF.recovered_mask) < 2 && HAS_INTACT_MAJORITY && HAS_ONE_TIMELINE;
  SELF.recovered_mask = 0;
  SELF.intact_mask = 0;
#ifdef COLD_START_KEEPS_TIMELINE
  SELF.phase = ERASING;
  SELF.done_mask = 7
#else
  for (item : 0 .. 2) { SELF.id_masks[item] = 0 };
  SELF.phase = FIRST_PHASE;
  SELF.done_mask = 0
#endif
}

#ifdef ROTATION_IGNORES_BOOTS
#define ACCEPTS_ID(node) true
#else
#define ACCEPTS_ID(node) (replicas[node].known_boot == SELF.known_boot)
#endif

inline change_ids(node) {
  SELF.phase != COPYING && SELF.done_mask != 7 && node == (self + 1 + COUNT(SELF.done_mask)) % 3 &&
    ARE_CONNECTED(node) && ACCEPTS_ID(node);
  replicas[node].disk.id_mask =
    (SELF.phase == ADDING -> replicas[node].disk.id_mask : 0) | BIT(SELF.known_boot);
  replicas[node].applied_phase =
    (!replicas[node].is_recovered && SELF.phase > replicas[node].applied_phase ->
     SELF.phase : replicas[node].applied_phase);
  SELF.done_mask = SELF.done_mask | BIT(node);
  if
  :: SELF.phase == ADDING && SELF.done_mask == 7 -> SELF.phase = ERASING; SELF.done_mask = 0
  :: else
  fi
}

inline finish_cold_start() {
  SELF.phase == ERASING && SELF.done_mask == 7;
  if
  :: SELF.disk.is_intact -> merge_content(SELF.staged, SELF.disk)
  :: else
  fi;
  /* Files are copied while all replicas are recovered, so only a later restart starts a rotation. */
  outdated_file_mask = BIT(file_count) - 1;
  finish_recovery()
}

inline lose_disk() {
  boot_count < FAULT_COUNT && (!HAS_OUTDATED_DISK || IS_CURRENT(NEXT) || IS_CURRENT(LAST));
  count_fault();
  clear_disk(SELF.disk);
  SELF.is_outdated = 0;
  reboot(SELF)
}

#define CAN_RESTORE(copy) \
  (boot_count < FAULT_COUNT && (outdated_file_mask & BIT(copy)) && (IS_CURRENT(NEXT) || IS_CURRENT(LAST)))

inline restore_file(index) {
  count_fault();
  copy_disk(SELF.disk, files[index]);
  SELF.is_outdated = 1;
  reboot(SELF)
}

inline copy_files() {
  ARE_ALL_RECOVERED && file_count < 2 && replicas[0].known_boot == boot_count &&
    replicas[1].known_boot == boot_count && replicas[2].known_boot == boot_count;
  if
  :: file_count == 0 ->
    for (item : 0 .. 2) { copy_disk(files[item], replicas[item].disk) };
    copied_change_mask = saved_mask;
    copied_latest_change = latest_change
  :: else -> copy_disk(files[3], replicas[0].disk)
  fi;
  file_count++
}

/* The operator gives up the changes since the first copies. */
inline restore_all_files() {
  boot_count < FAULT_COUNT && file_count > 0;
  count_fault();
  for (item : 0 .. 2) {
    copy_disk(replicas[item].disk, files[item]);
    replicas[item].is_outdated = 0;
    reboot(replicas[item])
  };
  outdated_file_mask = 0;
  saved_mask = copied_change_mask;
  latest_change = copied_latest_change
}

#define HAS_WRONG_CONTENT \
  (SELF.is_recovered && NEXT.is_recovered && ARE_CONNECTED((self + 1) % 3) && \
   ((SELF.disk.change_mask | NEXT.disk.change_mask) != saved_mask || \
    (SELF.disk.ballot > NEXT.disk.ballot -> SELF.disk.latest_change : NEXT.disk.latest_change) != latest_change))
#define HAS_SPLIT_TIMELINE (IS_CURRENT(SELF) && IS_CURRENT(NEXT) && !(SELF.disk.id_mask & NEXT.disk.id_mask))

proctype run_replica(byte self) {
end:
  do
  :: d_step { save_change() }
  :: d_step { learn_boots() }
  :: d_step { read_disk((self + 1) % 3) }
  :: d_step { read_disk((self + 2) % 3) }
  :: d_step { recover_from_majority() }
  :: d_step { start_rotation() }
  :: d_step { change_ids(0) }
  :: d_step { change_ids(1) }
  :: d_step { change_ids(2) }
  :: d_step { finish_cold_start() }
  :: d_step { count_fault(); reboot(SELF) }
#ifdef WITH_DISK_LOSS
  :: d_step { lose_disk() }
#endif
#ifdef WITH_FILE_COPIES
  /* By symmetry, replica 2 gets no single file. */
  :: d_step { self < 2 && CAN_RESTORE(0); restore_file(self) }
  :: d_step { self == 0 && CAN_RESTORE(1); restore_file(3) }
#endif
  :: HAS_WRONG_CONTENT -> assert(false)
#ifndef MERGE_IGNORES_TIMELINES
  :: HAS_SPLIT_TIMELINE -> assert(false)
#endif
  od
}

init {
  atomic {
    for (item : 0 .. 2) {
      replicas[item].is_recovered = 1;
      replicas[item].disk.is_intact = 1;
      replicas[item].disk.id_mask = BIT(0)
    };
    run run_replica(0);
    run run_replica(1);
    run run_replica(2)
  }
end:
  do
  :: d_step { count_fault(); for (item : 0 .. 2) { reboot(replicas[item]) } }
#ifdef WITH_FILE_COPIES
  :: d_step { copy_files() }
  :: d_step { restore_all_files() }
#endif
  od
}
