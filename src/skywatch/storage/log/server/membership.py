"""Which servers count: those that the Raft logs name as voters. Pure logic.

A layout only says where to look. It lists machines that have never run, and it is as old as the
folder that holds it, which is the very thing that the gate doubts.
"""

from collections.abc import Callable, Container

from skywatch.base.spreading import majority
from skywatch.storage.log.access import Access
from skywatch.storage.log.server.admission import FEWEST, Admission, Report, Reports
from skywatch.storage.log.server.disk import META
from skywatch.storage.log.server.files import Position, peer_id


def counted(reports: Reports, access: Access) -> Reports:
    """Returns the answers of the layout's servers, and None for each voter that has given none.

    A voter that the layout lacks is silent under its id, unless the layout has seen it removed.
    """
    answers = {machine: report for machine, report in reports.items() if report}
    named = {voter for its in answers.values() for ids in its.voters.values() for voter in ids}
    listed = {peer_id(server.name): server.machine for server in access.servers}
    if unlisted := named - listed.keys():
        unlisted -= {*map(peer_id, access.former_names)}
    voters = dict.fromkeys(listed[each] for each in sorted(named & listed.keys())) | answers
    rolls = [its.voters.get(META) for its in answers.values() if META in its.positions]
    # Fewer voters than a lane has replicas show that these logs are older than the layout.
    is_complete = rolls and all(rolls) and len(voters) >= access.replicas
    return {**dict.fromkeys(sorted(unlisted)), **(voters if is_complete else reports)}


def among_voters(access: Access, voters: Container[str] | None) -> Access:
    """Returns it without the servers that have never joined, if the voters are known."""
    joined = tuple(each for each in access.servers if voters and peer_id(each.name) in voters)
    return access._replace(servers=joined) if len(joined) >= FEWEST else access


def never_added(
    machine: str, addition_in: Callable[[str], Position | None], reports: Reports
) -> set[str]:
    """Returns the groups whose addition of this server was not committed, and now cannot be.

    `addition_in` gives that entry, if it is the last change of members in this server's log.
    JetStream lets no such replica stand, so if it is the furthest its group has no leader. But it
    holds nothing that the others lack and that was acknowledged, so it can go.
    """
    own, by_id = reports[machine], {its.id: its for its in reports.values() if its}
    assert own

    def may_have(its: Report, group: str, entry: Position) -> bool:
        end, is_named = its.positions.get(group, Position()), own.id in its.voters.get(group, ())
        return end >= entry and (is_named or end.entries > entry.entries)

    def is_void(group: str, entry: Position) -> bool:
        others = [by_id.get(voter) for voter in own.voters.get(group, ()) if voter != own.id]
        having = sum(not its or may_have(its, group, entry) for its in others)
        forgetful = len(others) - majority(len(others))  # as many as may be on old disks
        return len(others) >= FEWEST and 1 + having + forgetful < majority(1 + len(others))

    likely = (group for group, end in own.positions.items() if is_void(group, end))
    return {group for group in likely if (entry := addition_in(group)) and is_void(group, entry)}


def quorum_with_empty(machine: str, reports: Reports) -> int | None:
    """The majority of the group of all servers, if this server must count empty votes towards it.

    JetStream counts those only when all vote, since the winner then has the furthest log. A server
    that has been removed never votes, so the furthest of all the others may do without it.
    """
    answers, own = [*filter(None, reports.values())], reports[machine]
    ends = [its.positions.get(META, Position()) for its in answers]
    if not own or len(answers) < len(reports) or own.positions.get(META) != max(ends):
        return None
    voters = own.voters.get(META, frozenset())
    has_removed = voters - {its.id for its in answers}  # any other would be counted as silent
    return majority(len(voters)) if has_removed and Position() in ends else None


def admission_of(machine: str, access: Access) -> Admission:
    place = access.server(machine).place
    beside = [server for server in access.servers if server.place == place]
    names = {name for server in beside for name in (server.machine, peer_id(server.name))}
    is_half = 2 * len(beside) == len(access.servers)
    return Admission(machine, access.replicas, names if is_half else set())
