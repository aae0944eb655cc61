// Sends each line of standard input to a call, and prints what the other members send. The SDK
// runs in the application's own poll loop.
#include <listcast/listcast.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static void check_status(ListcastStatus status) {
  if (status == LISTCAST_OK) return;
  fprintf(stderr, "%s\n", listcast_get_error_message());
  exit(1);
}

static void print_packet(void* output, const ListcastPacket* packet) {
  fprintf(output, "%s: %.*s\n", packet->sender_identity, (int)packet->payload_size,
          (const char*)packet->payload);
  fflush(output);
}

int main(int argc, char** argv) {
  if (argc != 3) {
    fprintf(stderr, "usage: chat_c URL_OR_CLUSTER_FILE TOKEN\n");
    return 1;
  }
  const char* source = argv[1];
  const bool is_url = strstr(source, "://") != NULL;
  const ListcastContextOptions context_options = {.struct_size = sizeof(context_options),
                                                  .urls = &source,
                                                  .url_count = is_url ? 1 : 0,
                                                  .cluster_file = is_url ? NULL : source,
                                                  .threading = LISTCAST_THREADING_APPLICATION_LOOP};
  ListcastContext* context;
  check_status(listcast_create_context(&context_options, &context));

  const ListcastClientOptions options = {.struct_size = sizeof(options), .token = argv[2]};
  const ListcastCallbacks callbacks = {
      .struct_size = sizeof(callbacks), .user_data = stdout, .on_packet = print_packet};
  ListcastClient* client;
  check_status(listcast_create_client(context, &options, &callbacks, &client));

  uint64_t request_id;
  check_status(listcast_join(client, &request_id));
  check_status(listcast_wait_for_request(client, request_id, 10000));
  const ListcastTrackConfig track = {.struct_size = sizeof(track), .codec = "text"};
  uint8_t track_id;
  check_status(listcast_publish_track(client, &track, &track_id));

  setvbuf(stdin, NULL, _IONBF, 0);  // Lets poll see every line that has not been read.
  struct pollfd sources[] = {{.fd = 0, .events = POLLIN}, {.events = POLLIN}};
  check_status(listcast_get_descriptor(context, &sources[1].fd));
  while (poll(sources, 2, -1) > 0) {
    if (sources[1].revents) check_status(listcast_process_events(context, 0));
    if (!sources[0].revents) continue;
    char line[LISTCAST_MAX_PAYLOAD_BYTES];
    if (!fgets(line, sizeof(line), stdin)) break;
    const size_t size = strcspn(line, "\n");
    if (size > 0) check_status(listcast_send(client, track_id, line, size, 0, NULL));
  }
  listcast_destroy_client(client);
  check_status(listcast_destroy_context(context));  // Waits for the leave.
  return 0;
}
