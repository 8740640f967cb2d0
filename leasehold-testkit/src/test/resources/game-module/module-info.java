module game {
  requires dev.leasehold;

  opens game;
}
