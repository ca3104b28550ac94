<!-- Fetches Nextflow for scripts/test-slurm-engines. -->
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>tablestack</groupId>
  <artifactId>slurm-engines</artifactId>
  <version>1</version>
  <dependencies>
    <dependency>
      <groupId>io.nextflow</groupId>
      <artifactId>nextflow</artifactId>
      <version>24.10.0</version>
    </dependency>
  </dependencies>
</project>
