import pytest

from skywatch.base.errors import SkywatchError
from skywatch.cluster.health import MachineStatus
from skywatch.cluster.upgrading import require_company


@pytest.mark.parametrize("edition", [0, 1])
def test_no_machine_starts_beside_a_release_that_would_misread_it(edition):
    require_company(None)
    require_company(MachineStatus(name="m2", edition=2))
    with pytest.raises(SkywatchError, match="which m2 has: stop every machine"):
        require_company(MachineStatus(name="m2", edition=edition))
