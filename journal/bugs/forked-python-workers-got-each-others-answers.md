# Forked Python workers got each other's answers

**Found by** a model tester of the clients.

**How it showed.** Workers of `multiprocessing` that used their parent's client got the receipts and reads of other workers.

**Cause.** All inherited the same idle connection. An inherited writer had the like fault: equal batches of two workers had one name and number, and counted once.

**Fix.** After a fork the child gets new connections, locks and subscriptions, and a writer whose name was drawn gets another. A given name stays, since a program that
becomes a daemon must keep it.

**Tests.** `test_forked_workers_get_their_own_answers`, and `tests/finds/clients/python_forked_workers_get_each_others_answers.py`.
