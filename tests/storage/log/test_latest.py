from tests.storage.log.fake import simulate


def test_a_trim_between_two_reads_hides_no_entry():
    async def scenario(world):
        ledger, other = [await world.store(machine).ledger("acks") for machine in "ab"]
        await other.append(b"old")
        last = ledger.last

        async def overtaken():
            ledger.last, number = last, await last()
            await other.trim(await other.append(b"new"))
            return number

        ledger.last = overtaken
        assert await ledger.latest()

    simulate(scenario, 0)
