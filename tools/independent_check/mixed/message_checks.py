"""The promises of docs/data.md, and of the sections on messages in livekit.md and rooms.md."""
from collections import defaultdict

from ..history import Json
from ..report import Check
from .recording import MEMBER_SITES, VISIBLE_MEMBERS, Recording, uses_livekit

# A recipient is unconfirmed after 15 s. The rest is for a reconnection.
FAILURE_REPORT_S = 25


def is_failure_reported(recording: Recording, message: Json, receiver: str) -> bool:
    """LiveKit's reports have the SDK's own numbers, so they are matched by time and recipient."""
    return any(
        failure["reason"] == "interrupted"
        or member != receiver and receiver in failure.get("recipients", [receiver])
        for member in (message["member"], receiver)
        for failure in recording.select_period(
            "data_failure", member, message["time"], message["time"] + FAILURE_REPORT_S))


def check_receptions(recording: Recording) -> list[Check]:
    order = Check("A message arrives at most once, and a reliable one in order")
    origin = Check("A message is intact, of the stated sender, and for its receiver")
    messages = {(event["member"], event["sequence"]): event
                for event in recording.list_events("data_sent")}
    sequences: dict[tuple[str, str, str], dict[int, None]] = defaultdict(dict)
    for event in recording.list_events("data"):
        member, sender, sequence = event["member"], event["sender"], event["sequence"]
        earlier = sequences[member, sender, event["topic"]]
        is_new = sequence not in earlier and (
            event["topic"] == "lossy" or sequence > next(reversed(earlier), -1))
        # docs/rooms.md: a browser whose gateway fails can get the backend's message twice.
        is_exempt = sender == "backend" and recording.find_round(event["time"]).affects_gateway()
        order.add_case(is_new or is_exempt, "" if is_new else f"{sender} {sequence} to {member}: "
                       + recording.describe_period(event["time"], event["time"]))
        earlier[sequence] = None
        sent = messages.get((sender, sequence))
        # LiveKit's SDKs name only senders that they list.
        is_anonymous = sender == "backend" or uses_livekit(member) and not (
            sender in VISIBLE_MEMBERS and member in VISIBLE_MEMBERS)
        origin.add_case(bool(
            sent and event["is_intact"] and sent["topic"] == event["topic"]
            and event["stated_sender"] in (sender, "" if is_anonymous else sender)
            and (not sent["is_addressed"] or member in sent["recipients"])), str(event))
    return [order, origin]


def check_outcomes(recording: Recording) -> list[Check]:
    confirmed = Check("A reliable message arrives, or its failure is reported")
    complete = Check("It arrives between members that stay, unless LiveKit's gateway fails")
    answered = Check("A reliable message has an outcome")
    received = {(event["member"], event["sender"], event["sequence"])
                for event in recording.list_events("data")}
    results = {(event["member"], event.get("message_id", event.get("sequence"))): event
               for event in recording.list_events("data_result")}
    for message in recording.list_events("data_sent"):
        sender, sequence, time = message["member"], message["sequence"], message["time"]
        if message["topic"] == "lossy" or uses_livekit(sender) and sender not in MEMBER_SITES:
            continue  # A LiveKit client that leaves gets no report.
        result = results.get((sender, message.get("message_id", sequence)))
        if not uses_livekit(sender):
            answered.add_case(result is not None, str(message))
        has_gateway_fault = recording.find_round(time).affects_gateway()
        if sender == "backend" and has_gateway_fault:
            continue
        # The recipients of a message to all are those of the roster when it is sent, so a guest
        # that joins or leaves at that moment may not be one.
        for receiver in message["recipients"]:
            if receiver not in MEMBER_SITES and not message["is_addressed"]:
                continue
            has_arrived = (receiver, sender, sequence) in received
            evidence = "" if has_arrived else (
                f"{sender} {sequence} to {receiver}: {recording.describe_period(time, time)}")
            confirmed.add_case(
                has_arrived or bool(result and receiver in result["unconfirmed"])
                or is_failure_reported(recording, message, receiver), evidence)
            if {sender, receiver} <= MEMBER_SITES.keys() and not (
                    has_gateway_fault and uses_livekit(sender, receiver)):
                complete.add_case(has_arrived, evidence)
    return [confirmed, complete, answered]


def check_messages(recording: Recording) -> list[Check]:
    return [*check_receptions(recording), *check_outcomes(recording)]
