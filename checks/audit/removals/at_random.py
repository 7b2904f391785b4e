"""Withdrawals among random crashes, cuts and restores. No lab's disk goes back, so every promise holds throughout."""

from contextlib import ExitStack

from .stage import case

STEPS = 50


def withdraw_among_faults(stage):
    backup, rng = stage.back_up(), stage.rng
    for _ in range(7):
        stage.deposit()
    kept = list(enumerate(stage.secrets))
    numbers = [stage.number(secret) for secret in stage.secrets]

    def withdraw():
        running = [index for index, node in enumerate(stage.nodes) if stage.mesh.is_alive(node)]
        if running and len(kept) > 1:
            index, secret = kept.pop(rng.randrange(len(kept)))
            if stage.try_to_withdraw(numbers[index], rng.choice(running)):
                stage.removed("R1", secret=secret)

    def stop_or_start():
        node = rng.choice(stage.nodes)
        stage.kill(node) if stage.mesh.is_alive(node) else stage.start(node)

    def move_the_cut():
        cuts.close()
        cuts.enter_context(stage.blind(*rng.sample(stage.nodes + stage.gateways, rng.randint(0, 2))))

    acts = {withdraw: 3, stop_or_start: 7, move_the_cut: 2, lambda: stage.restore(backup): 2,
            lambda: stage.forget_outside_the_lab(backup): 1, lambda: stage.restart(*stage.replicas): 1}
    with ExitStack() as cuts:
        for act in rng.choices(list(acts), list(acts.values()), k=STEPS):
            act()
            stage.watch(rng.choice([0, 0.3, 1, 3, 5]))
    stage.start(*[node for node in stage.nodes if not stage.mesh.is_alive(node)])
    for _, secret in kept:
        stage.served(secret)
    stage.watch()


@case(nodes=2)
def random_with_two_nodes(stage):
    withdraw_among_faults(stage)


@case(nodes=3)
def random_with_three_nodes(stage):
    withdraw_among_faults(stage)
