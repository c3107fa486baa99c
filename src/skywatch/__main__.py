from skywatch.cli import main

main(prog_name="skywatch")
